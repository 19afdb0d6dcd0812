# The runbook, and work after a restore

A new operator could follow the deployment page, but not an upgrade or a restore. The procedures were prose on two pages,
and no test ran them. They are now shell blocks that `tests/packaging/test_runbook.py` runs. The times below are single
runs of the command line against a local cluster, on a busy machine.

## Old clients

| Client | Before | After |
|---|---|---|
| 8d45f5c (protocol 1) | `UNAVAILABLE` after 10 s | The version error after 15 ms |
| fe43a34 (protocol 2) | The version error after 19 ms | The same, after 18 ms |
| c8599b7 (protocol 3) | Accepted | The version error after 8 ms |

A client of protocol 1 takes a frame of another version for a lost connection, and retries. A released client cannot be
changed, so the server now writes its refusal in the version of the refused frame. That needs no list of old versions.

## `partition reopen`

It returned after 12 ms, and the next six appends failed with `DATA_LOSS`. The first plan was to wait until the named
partition is open. That would block a loop over the partitions, because the restoration of any shard needs the answer of
every partition, and two lost keepers usually stop several. Reopening all of them in one request would accept losses that the
operator has not named. So the command returns at once with `partitions_to_reopen` while there are any, and the last one
waits: 0.8 s, after which the same six appends succeeded. Its polls are a separate kind of request, since a repeated
request could accept a second loss.

## Names after `recover --archive-only`

All nodes were removed, so no coordinator could serve `node readmit`. The command could have written to etcd directly, at the
cost of a second implementation and one call per node. The recovery now readmits the names itself. That is safe because a data
directory that took no part in a recovery is refused anyway. Names that are given with `--lost` stay removed.

## `accept-loss` for a chronicle

Applying it only to the existing stories would leave the chronicle's next story refusing claims, so the record of the unknown
time lists the accepted chronicles. After a restore it takes any chronicle name, because the backup may lack the chronicle.

## Lost ranges in `story describe`

They are in the catalog, on the keepers and in the story's record. A replay with `skip_lost` and an empty list of ids already
joins these three, so `describe` runs one instead of a fourth definition of a lost range.

## `server --check`

It runs the node's own validation functions, and reports all unknown settings together, and then all other problems. It
contacts no service, so it does not find a wrong password or bucket policy. The runbook runs it from an extracted package: once
the package is installed, a node that crashes would restart as the new version.
