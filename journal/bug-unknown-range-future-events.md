# After a restore, a lost event with a future timestamp read as complete and empty

**Found by** an independent tester of the operator's tools.

**Symptom.** A story with a window of 30 s was newer than the backup, and had acknowledged a supplied timestamp that lay after
the restore. Once the story was created again, story and chronicle replays around that timestamp were complete without it.

**Cause.** A new story's unknown range ended at the restart, or at its creation. Only stories in the backup had their window added.

**Fix.** If a story is created before the loss is accepted, with a window above a second, its unknown range ends one window after the restart, like the lost range of a
story in the backup. Chronicle reads and `archive replay` report it too.

**Cost.** Such a story that is created within one window of a restore starts inside that range, even if its path is
new. Its reads there, the default replay included, need `skip_lost`. No format changes.

**Open.** The lost story's window is lost with it. If the path is created again with a shorter one, only after `accept-loss`, or not at all, the time after
the reported range still reads as complete. Covering it means an unknown range of an hour, the longest window, in every story and
chronicle after each restore, so that no new event could be read as complete. The backup is the same with and without the lost
story, so no rule can tell the two cases apart; see [bug-new-story-false-loss.md](bug-new-story-false-loss.md).

**Test.** `test_future_event_of_a_story_that_is_newer_than_the_backup_is_lost`. Its case with the default window is expected to fail.
