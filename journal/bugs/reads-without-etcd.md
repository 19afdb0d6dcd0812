# Without etcd and one merger, archived stories were unreadable

**Found by** an independent tester of the reads.

**Symptom.** With etcd and one of two mergers killed, 33 of 60 replays of archived stories were `UNAVAILABLE`.

**Cause.** A merger knew a catalog record only from its own cache and from etcd. Its calls that waited for etcd also occupied the
slots of all other reads.

**Fix.** If etcd fails or takes over 100 ms, a read takes the record from a coordinator's metadata mirror. It does so if the cached
record is missing or too short, and after a segment could not be read. Mirrored records have their own cache, which no update uses.
`DATA_LOSS` still needs a record from etcd. The wait for a missing record occupies no slot.

**Cost.** One new request. A read of a damaged or moved segment asks etcd once more. The second cache holds up to 250,000 extents.

**Tests.** `tests/unit/tiers/metadata_outage_test.cc`.

**Untried.** A replay with `operation_ids` also needs the id index, whose holders use only etcd to catch up.
