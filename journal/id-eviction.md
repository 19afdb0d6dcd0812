# Id files in the archive

**Problem.** The mergers kept 73 bytes for every retained caller-chosen id, also of stories that had ended months ago: a calculated 690 TB after a year at 300,000 events/s.
And while both holders of an [index](id-index.md) were down, a lookup waited until a third merger had read every pack of the story.

**Decision.** One mechanism serves both: the archive has [a copy of every index](../docs/internals/id-index.md#copies-in-the-archive), at most three hours old, and a merger can answer from it.
Only the chosen options were built, and the figures in this table are calculated.

| Question | Rejected | Chosen |
|---|---|---|
| Which stories are uploaded | Only idle ones, as first designed: the stories whose holders matter most are active | All. It adds 37 bytes per id to the archive, and each id is uploaded again whenever its file has tripled: about six times in a month |
| How often | After each compaction: the small files change every few seconds | Every three hours. The remainder is at most 36 uploads of a story, which are joined into at most 17 packs unless they are full |
| Compact before the eviction | It rewrites and uploads up to 157 GB again to save a few concurrent reads | The files stay as they are. Most were uploaded long before |
| Who knows of the eviction | The catalog: a write per slice, and a state that a recovery would have to rebuild | An empty local file. Announcements, hand-overs and the scrubber see an indexed range, and did not change |
| How two holders agree | By name: their files have other ranges and nonces | By coverage. A holder evicts when any copies cover its range, and the collector deletes what a deterministic choice of copies covers |
| Interrupted uploads | A timeout, which a slow upload could exceed | They are deleted once complete copies cover them |
| Searching a copy | A cursor over the archive: one round trip per id and file, on the threads of `FindIds` | `ReadIds` fetches all blocks concurrently into a buffered file, which the unchanged search then reads |
| An archive that loses a new object | Reading each copy back after the grace period | The eviction needs a later listing with the right sizes. Other damage costs a rebuild |

## Why a copy cannot make a lookup wrong

The three reasons of [copies between mergers](id-file-copies.md) apply: the name has the range, each block has a checksum that is seeded with its index, and the catalog record is read after the listing.
A copy also outlives the mergers' disks, so it claims only a range whose events are in the archive. A recovery that lacks those events marks the range as lost, and a match below
`lost_through` is always confirmed by reading the event. A restore deletes all copies.

The first draft uploaded only files that ended below `archived_through`. A story with few ids has a single file, which is rewritten with each new id, so it would never have been uploaded while it was active.
The copy's name now has a lower end than its content.

An S3 server that holds an object only in part fails its reads like an outage. Such a copy would have blocked the story's ids for good, so five failures, a second apart and
each followed by a successful listing, count as damage.

## Costs

- A story that was idle for three days needs the archive for caller-chosen ids until its index is back. One lookup downloads the whole slice.
- A divided slice has no copy until its first upload, within three hours.
- A lost copy of an idle story is noticed only by its next lookup, which then waits for the rebuild.
