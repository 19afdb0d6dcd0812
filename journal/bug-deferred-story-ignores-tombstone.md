# A deleted story blocks a resumed follow although its tombstone was read (open)

- **Found by** an independent tester of the fixes. It remains from a regression of [the resumption fix](bug-default-follow-resumption.md); release 0.3.0 does not have it.
- **Symptom.** A chronicle had 1,000 or more stories and one deleted story, all archived, and two of three keepers were down. A follow that resumed from the cursor of a follow
  with the default start returned no event and no error until the keepers returned. It is a race: with 3,000 stories, the first resumption stalled in 6 of 7 clusters. With 300, none did.
- **Cause.** If the layout reply precedes the tombstone's page, `RegistryReader::handle_layout` adds the story to `deferred_stories_`. `advance_registry` empties that list only once
  the registry's frontier passes `deleted_through`. The [intended behavior](../docs/internals/reads.md) is that reading the tombstone releases the story too.
- **Fix.** Not applied, since the product code is frozen for the release. In `advance_registry`, also move the deferred stories that `deleted_stories_` contains to `unrequested_stories_`.
- **Test.** `ResumedFollowTest.KnownIssueDeferredStoryBlocksEventsAfterItsTombstoneIsRead`. In it, a second resumption by the same client returns the events, since the tombstone is cached.
- **Untried.** That fix, and its cost.
