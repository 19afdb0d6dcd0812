# Packs

## The problem

Release 0.4.0 archived 30 s of many stories in one object, and never changed a segment again. A stress test measured 2.0 archived segments
a minute for each active story, which makes 520 million a month for 6,000 stories. `recover` needed 180 bytes of memory for each, the crashes of one month-old
story took 230,000 GETs (extrapolated), and deleting one of 200 stories rewrote 109 times its bytes. Publishing an object at once also needed
[upload copies](archive-grace.md), whose verifier had 350 lines of interacting flags and caused several bugs.

## The decision

An object holds one story, and is published only after it has been read back at the end of its grace period. The merged files are the second copy until then.
That is the option which [archive-grace](archive-grace.md) rejected because `archived_through` would lag by minutes. Packs need minutes of a story anyway.
[docs/internals/packs.md](../docs/internals/packs.md) has the rules.

| Rejected option | Reason |
|---|---|
| Compact the shared objects later | Keeps the upload copies, and adds a write of everything and a GET for each segment |
| Keep a small story on the mergers until it is large | At 5 events/s, nine hours outside the archive |
| Recompress into larger row groups | Estimated at 3.3 µs more per event, and lookups would decode more |

## The model

A Promela model has one story with two time slots, two packs of racing and pausing owners, power losses, expiry, `accept-loss`, a lagging mirror and one recovery.
An exhaustive search of its 13.3 million states finds no violation. With three packs, the search did not finish in 15 minutes and 5 GB. All nine weakened variants fail:
no grace period, no read, unchecked sources, "not in the catalog" as proof, the first slot as proof, no mirror barrier, repacking a permanent pack, keeping only the first source's id floor, and a recovery that trusts a listed pack.

Two rules came from counterexamples:

- **The proof examines a pack's end.** A copy used to be obsolete once its *first* source was gone. But a pack must be publishable after its first sources have
  expired, or the oldest range of a story with a retention could never be packed: it expires every minute, and the grace period is two. Then this happens: an alternative
  replaces the first source, the collector deletes the pack, the first source expires, and the paused owner publishes the deleted pack.
- **An abandonment cancels every unpublished pack.** `accept-loss` expands a manifest, after which a rejected and deleted alternative of that manifest finds its sources again.

## Where the implementation differs from the first design

| First design | Built | Why |
|---|---|---|
| The key has the range and the file | It also has the level and the generation | The collector decides from a listing alone, also for a pack whose table a power loss has destroyed |
| A pack is also due at 64 MiB | Only `tiers.archive_after` makes it due | With a long interval, compactions every 40 s would reject the pack in each of its grace periods. The estimate of 8 minutes on the mergers already assumed the full interval |
| No compaction while the archive works | None within 20 minutes of packing | With `archive_after=365d`, the files and the record would grow without a bound |
| The owner dispatches to the least loaded merger | The holder of the first source builds | Merging has already spread a hot story, and a low-rate story is read from the local disk |
| Id sections only in the summary | In both, as before | No second way to read ids, and joining packs reads one object. The first design put the cost at 215 instead of 190 TB a month (calculated) |
| Permanent at 32 MiB or a quarter of the retention | Also at 256 KiB of indexes | 32 MiB of one event every 5 s has over 100,000 row groups, and every read fetches the whole index |
| The owner lists the days that it has changed | A paced listing that skips settled packs | One mechanism for replaced, rejected and expired packs, with no state to lose in a restart |
| Old upload copies are packed first | They are deleted once their object is intact after a grace period | The migration goes from the oldest range on, so a drain would have waited for days |
| A separate writer of manifests | Manifests take the steps of packs | They need the same grace period. The old planner also waited for its lowest level, which a hot story always has pending |

Without upload copies, a restart of one of two mergers would stop `merged_through` for a whole grace period. The owner therefore merges those ranges again once two mergers are
back. It does so only once for each range: on nearly full disks, the second attempt goes to the archive too, and would never be published.

## Measurements

Each is one run of three mergers and a directory archive on a busy machine, so only the counts and sizes matter.

| Load | Result |
|---|---|
| 5,000 events/s in 100 Zipf stories for 120 s. The archive's intervals and the pack size are divided by 100, which corresponds to 3.3 hours | 4,304 packs of 387 MB were written, and 963 of 220 MB remained: an amplification of 1.76. The catalog named all 963. No append failed |
| One story, at the default pack size | The largest pack had 67 MB. The mergers' peak resident memory was 138 to 340 MiB |

The simulation draws permanent sizes from 1 byte to 32 MiB, and in half of its runs deletes replaced packs without a delay. Of the first 200 of 900 seeds, 119 uploaded a pack,
51 rejected one, 33 lost an upload in its grace period and 15 wrote a manifest. None of the 900 found a fault in packs. Each of the 11 mutations of packs fails its test.

## Costs

- Losing both disks of a merged file, which exceeds the fault model, loses up to 7 minutes of its stories instead of 1.
- A repair during the grace period rejects the pack, which is then built again.
- If the mergers' disks are full, segments go to the archive, and the keepers now keep them for the grace period.
- An upload that is lost in its grace period stays in the archive until its range is packed. If every read-back fails, they accumulate, and `status` says so.
