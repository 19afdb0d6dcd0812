# A deleted story blocked a resumed follow although its tombstone was read

- **Found by** an independent tester of the fixes. It remained from a regression of [the resumption fix](default-follow-resumption.md); release 0.3.0 does not have it.
- **Symptom.** A chronicle had 1,000 or more stories and one deleted story, all archived, and two of three keepers were down. A follow that resumed from the cursor of a follow
  with the default start returned no event and no error until the keepers returned. It is a race: with 3,000 stories, the first resumption stalled in 6 of 7 clusters. With 300, none did.
- **Cause.** If the layout reply precedes the tombstone's page, `RegistryReader::handle_layout` defers the story. It stayed deferred until the registry's frontier passed `deleted_through`.
- **Fix.** Reading the tombstone releases the story too.
- **Cost.** None: the story's second layout request is only sent earlier.
- **Other conditions.** The story is then treated as if its tombstone had preceded the reply, whatever is down. Without coordinators, its cached layout serves.
  Splits, acceptance windows and retentions play no part.
- **Test.** `ResumedFollowTest.DeletedStoryBlocksNoEventAfterItsTombstoneIsRead`. On a real cluster with 3,000 stories, 20 of 20 resumptions now return their events.
- **Untried.** A tombstone in a lost range of the registry. Its story still waits for the frontier.
