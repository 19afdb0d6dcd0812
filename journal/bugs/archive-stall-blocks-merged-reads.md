# Reads of a stalled archive blocked reads of merged ranges

**Found by** an independent tester of the core.

**Symptom.** While S3 did not answer, one client's replay of 100 archived stories made replays, claims and retries fail on a story without archived events.

**Cause.** All reads shared 32 scan slots and 32 planning slots on each merger, and a read kept its slot while it waited for the archive.

**Fix.** Reads whose first events are archived have their own slots, of both kinds. A read that finds its segment moved changes its class.

**Cost.** A merger runs up to 64 scans instead of 32.

**Effects.** The class comes from the cached catalog record and affects only scheduling, so it is the same with a node, etcd or the coordinators
down, and with splits, windows and retentions.

**Test.** `ReadLoad.ReadsOfAStalledArchiveDoNotBlockReadsOfMergedRanges`.

The classes now have [separate queues](../restarting-agents.md) too.
