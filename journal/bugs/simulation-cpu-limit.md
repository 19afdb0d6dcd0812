# Seed 300200052 exceeds its CPU limit on 0.3.0

**Found by** a long simulation. It was open whether the seed hangs.

**Diagnosis on 01fac01.** It does not. With `SIGXCPU` ignored, the seed ends after about 355 simulated seconds and passes every check.
Its workload reshards 826 times, and 1,013 shards are handed off. The CPU time goes into a repair after a merger's disk was damaged,
which lasts from second 38 to second 171. A profile of that phase has no dominant function: the clients' reads of shards and
the mergers' polls of unpublished shards, whose cost grows with the number of ended shards that the keepers still hold.

**Decision.** This is the cost of a workload, against a limit of the runner, and breaks no promise. The limit stays, because it also ends real hangs.
The other seed that never finished was not recorded, so it cannot be examined. The runner names each seed that exceeds the limit.

**Seed 400003141 on 4872b25** is no hang either. With `SIGXCPU` ignored, it ends after about 404 simulated seconds and passes every check.
That took 175 s of CPU time on a loaded machine, against the limit of 120 s. After its faults, it damages six disks in turn while the workload
continues, and four of the waits for a repair take 49 to 100 simulated seconds each.

**Seed 600002291 on bf1bd3e** also passes with `SIGXCPU` ignored, in 235 s of CPU time on a loaded machine. Its workload runs for 314 simulated
seconds, because the status reports no problem only 119 and 115 s after its two fault phases.

Seed 640001242 on acd1d89 exceeded the limit on a saturated machine, and passes in 95 s of CPU time on a less busy one.

**Seed 730002327 on 6472fbc** still makes progress when it reaches the limit, after 274 simulated seconds and with about 5 GB of memory.
Its first wait for a repair lasts from second 14 to second 248, under thousands of appends per second. That matches twice the default `archive_grace`:
the archive loses power at second 7, and a missing object is uploaded again at second 127. The seed was not run to its end, so its history is unchecked.

**Seed 1799503015 on fe97376** exceeds the limit only under AddressSanitizer. It has 141 stories, reshards 460 times and lasts 165 simulated seconds.
It passes every check in 16 s of CPU time in a release build, and in 150 s in a sanitizer build without the limit, with the same log and no sanitizer report.

**Seed 1799503588 on fe97376** is no livelock. The repair of one upload copy waits for three grace periods of 120 s. The seed passes in 253 s of CPU time
in a scratch build whose CPU limit is higher, and whose wait for a repair is three times `archive_grace`. The committed limits are unchanged.

**Seed 800004621 on fe97376** is a large scenario: 135,317 append calls on one story, without mergers, in a workload of 309 simulated seconds.
It wipes or rolls back a keeper's disk eight times, with a catch-up rate of 1 MiB/s. The log keeps growing, so the first seven repairs take
6, 9, 15, 23, 38, 59 and 101 s. Counters in a scratch build show no retry storm: from second 20, each 10 s have 3,900 to 4,900 append requests.
Shard reads grow with the history, from 16,000 to 66,000 per 10 s, and no function has over 7% of an 8 s profile.

Without the limit, it takes 131 s of CPU time and 4 GB. Its history passes the checkers, but the seed fails with "client-1 has a read that never finishes",
because that read is still running 120 s after the wait for it began. The final replay is therefore skipped.

That read is no livelock. It is a follow from the story's start in pages of 10,000 bytes, opened at second 302, and it advances steadily.
The workload resumes it from a cursor with probability 0.01 after each event and batch. Two more scratch builds show that these resumptions cause the timeout:

| Change | Simulated end | Result |
|---|---|---|
| A timeout of 2,400 s for pending reads | 814 s | passes every check, with the final replay |
| No random resumptions after the workload's end, with the usual timeout | 381 s | passes every check, with the final replay |

With resumptions, the follow returns about 120 events per second around second 430, while the cluster gets 1,700 shard reads per second.
Probably each resumption reads the story's remaining shards again: 274 were handed off, and no merger trims them. That was not verified.

No promise is broken, so there is no fix and no expected-failure test. The workload is unchanged, so a similar seed can report the same violation.
Setting `resume_probability_` to zero in `RecordedRead::handle_batch` once `end_timestamp` is set avoids it for this seed, but tests fewer resumptions and has had no review.
