# A chronicle read returned a deleted story, and skipped its successor

**Found by** a long simulation: seed 400009619 on 4872b25.

**Symptom.** A path had been deleted and created again, and its last story was deleted too. A chronicle's replay with `latest` and the default
start returned events of an earlier story with that path, omitted the later story's events, and was complete. It did list the path in
`skipped_stories`, but the default start may omit only a path's oldest events. The checker was right.

**Causes.** No coordinator answered, so the read used cached layouts. The cache had the earlier story as live and the later one as deleted.

- The read trusted the cached layout although it had read the story's tombstone in the registry. The keepers still had the events.
  This is older than the second cause, and by itself shows deleted events during an outage of the coordinators.
- Since 037de3ad, the default start skips a chronicle's deleted stories, and it did so after earlier events of the same path too. Before,
  that read was `EXPIRED`. So the gap is a regression, which no release has. It also needs no outage if a replay's range ends in the future.

**Fix.** A tombstone overrides the layout of a story that the read has not opened yet. A follow applies this only to tombstones from before
its call. Once a read has opened a story, the default start does not skip a later story with that path, and the read is `EXPIRED`.
`skip_expired` still skips it.

**Cost.** A chronicle read with the default start keeps one timestamp per path. During an outage of the coordinators, a read with an explicit start
that overlaps such a deleted story now fails. No format or protocol changes.

**Tests.** `ChronicleTest.IgnoresTheCachedLayoutOfAStoryWithATombstone` and `ChronicleTest.DefaultStartSkipsNoEventsAfterReturnedEventsOfTheSamePath`.
Both fail without the fix. The seed passes with it, but proves nothing, because its schedule then differs.

## A deletion after the range's end

A read sees no tombstone beyond the end of its range. In the simulator, a replay without coordinators therefore still returned a deleted story's
events from the keepers.

**Fix.** A keeper's reply shows the deletion. If no coordinator has confirmed the story's layout, and the read has consumed nothing of it, the read
now treats it like a story with a tombstone. While no coordinator answers, `EXPIRED` also no longer discards the chronicle's cached layout. That
made the read `UNAVAILABLE`, and the client's later reads of the chronicle too.

**Test.** `SkippedStory.AChronicleReplayWithoutACoordinatorOmitsAStoryThatWasDeletedAfterItsEnd`.

**Untried.** A read with `tier` set to `merged` or `archive` asks no keeper. By the code, it returns such events during the outage, until the mergers
have collected them, like [expired events](outdated-story-cache.md#what-cannot-be-fixed).
