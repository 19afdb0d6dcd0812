# After a restore, a lost event with a future timestamp read as complete and empty

**Found by** an independent tester of the operator's tools.

**Symptom.** A story with a window of 30 s was newer than the backup, and had acknowledged a supplied timestamp that lay after
the restore. Once the story was created again, story and chronicle replays around that timestamp were complete without it.

**Cause.** A new story's unknown range ended at the restart, or at its creation. Only stories in the backup had their window added.

**Fix.** If a story is created before the loss is accepted, with a window above a second, its unknown range ends one window after the restart, like the lost range of a
story in the backup. Chronicle reads and `archive replay` report it too.

**Cost.** Such a story that is created within one window of a restore starts inside that range, even if its path is
new. Its reads there, the default replay included, need `skip_lost`. No format changes.

**What that left.** The lost story's window is lost with it. If the path is created again with a shorter one, only after `accept-loss`, or not at all, the time after
the reported range still reads as complete.

**Why no restore can avoid it.** Take a backup, a restore of it at time *r*, a path that the backup lacks, and a time *t* less than an hour, the longest window, after the loss. Compare two histories:

1. Nothing happened between the backup and the loss.
2. The path was created with a window of an hour, and acknowledged an event at *t*.

The restored cluster has only the backup, which is the same in both, so it gives both the same answer to a read at *t* > *r*. The second forbids a complete answer. The first requires one, because a
restore promises a working cluster, whose ranges close within milliseconds. This holds for every unused path, and so for every chronicle. The only safe answer is thus an hour of `DATA_LOSS` in all
chronicles and new stories after every restore. A narrower form of that was tried, and [broke plain use](new-story-false-loss.md). Nothing that the lost cluster writes can help, because the backup was
copied earlier. Only a limit on windows that is fixed before the backup would shorten the hour. A restore that starts an hour after the loss has no such range.

**Final fix.** That limit now exists. A keeper refuses a supplied timestamp over 10 s ahead, whatever the window is, and a recovery that adds an unknown range
waits 10 s longer and advances the saved time by as much. The range then covers every path. Windows still reach an hour into the past, which is what late events need.
Ending the range 10 s after the restart would avoid the wait, but the first new events would lie inside it. The first fix stays, for the backups and ranges of earlier releases.

**Tests.** `TimestampLeadTest`, and all cases of `test_future_event_of_a_story_that_is_newer_than_the_backup_is_lost`. Tests of shards with later timestamps,
which earlier releases accepted, set `KeeperOptions::max_timestamp_lead`.
