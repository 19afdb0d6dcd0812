# What a recovery can vouch for

**Problem.** Recoveries and restores of fe43a34 gave complete answers without acknowledged events, and `DATA_LOSS` for
ranges that the files prove complete. `tests/integration/test_backups.py` and `test_recover.py` reproduce each case. The
options below were compared by counterexample unless they have a number.

## A change with one copy

A coordinator confirmed a change on its own mirror if no other coordinator answered. The archive's mirror follows 100 ms
later, and not at all in an outage.

| Option | Verdict |
|---|---|
| Derive the missing stories from the keepers' shards | It needs every WAL, and restores no token, retention or deletion |
| Wait for the archive's mirror | An outage of the archive would stop story creation |
| Require two coordinators | A cluster with one could create nothing |
| Every merger and keeper mirrors | Each would receive all catalog writes |
| Any node mirrors once a coordinator asks it to (chosen) | It costs nothing while coordinators on two machines answer |

Such a mirror never stops, and resumes after a restart. A stopped one would name only the nodes of its time, and a recovery
that found it first would finish without waiting for newer mirrors. At most three mergers and three keepers are candidates,
because a first snapshot can outlast the 750 ms timeout, and each timeout starts the next candidate.

## Stories that a backup does not know

Any name may have been used since the backup, so the uncertainty belongs to the cluster and not to a list of stories.

| Option | Verdict |
|---|---|
| Give each new story a lost range from the backup on | Every default replay of every future story would fail |
| Fail any read that starts before a new story's creation | `start="-1h"` would fail on young stories for ever |
| Fail only reads that overlap the unknown range, and refuse claims (chosen) | It needs one command that accepts the loss for future stories |

The range's end comes from the first coordinator's cluster time. The wall clock of the recovering host could be a year ahead.

## A lost metadata object

The first version listed `metadata/` every two seconds. That failed the test of an idle cluster's listings, with 113 against
a limit of 69. The merger now reads the last byte of the objects that its mirror depends on. If the cluster dies before
the repair, later objects reveal the gap but not its content, so the recovery revokes all tokens. Doing that after every
restore was rejected, because it locks out all jobs. A loss of the very last object, or a revocation after the backup, stays
undetectable.

## Copies of a running archive

The other stories of a backup became unreadable because tools copy `rewritten/` before `segments/`, while a rewrite moves
events the opposite way. No reader can repair a copy that lacks the bytes, so the procedure changed. Rewriting under the
original key would make any order safe, but would change the format and overwrite the only durable copy.

## False losses

The catalog's rebuild treats an empty tail as a gap without cost, which replaced the archive reader's own handling of
tails. The reader calls a gap lost only below a watermark from the snapshot or a tail, both of which it loads before it
lists the objects.
