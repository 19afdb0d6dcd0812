# What an event costs a merger

**Problem.** In a rehearsal of the campaign start, two-core mergers with 46,000 events/s each used 1.07-1.26 cores of machines
that saturate at 1.3. About 0.4 of that was outside the process, mostly in the network, which there costs CPU time by the byte.

## What each change gains

The benchmark's default traffic at 30,000 events/s from 150 writers, with 3 keepers, 2 mergers, a directory archive, and
`tiers.archive_after` and `tiers.archive_grace` of 3 s. The five versions ran at the same time for 30 s, twice, on an overloaded machine,
so all times are high, and a total varies by about 0.3. Each row includes those above it. Cells are µs per event over both mergers.

| Version | Total | Event loop | Reading objects back |
|---|---|---|---|
| Before | 10.57, 9.74 | 2.06, 1.88 | 0.43, 0.40 |
| Pages of 512 KiB instead of 4 MiB, each decoded and checked by one job | 10.06, 9.35 | 1.94, 1.84 | 0.47, 0.36 |
| A merger writes its own copies directly, and not through a connection to itself | 9.46, 9.18 | 1.58, 1.55 | 0.43, 0.40 |
| The second holder assembles its upload copy from its own merged files | 9.65, 9.23 | 1.47, 1.41 | 0.42, 0.38 |
| One read of an object ends both holders' grace periods | 9.67, 8.71 | 1.53, 1.39 | 0.19, 0.17 |

Assembling a copy gains nothing on loopback. It and the shared read are meant for real networks: a stored byte now crosses
one three times (second copy, upload, reading back) instead of five. The small pages are meant for the keepers, whose event loop and link a page
occupies while appends wait. A smaller page would not hold two batches of 256 KiB, so frames would be sent twice.

Two runs on the full-size cluster, between which other code changed too, give the median of 26 mergers at the peak. Both ended before any object was read back.

| | Machine, cores | Process, cores | Sent, MiB/s | Received, MiB/s |
|---|---|---|---|---|
| Before | 1.19 | 0.63 | 30.1 | 40.3 |
| After | 1.10 | 0.58 | 21.5 | 31.0 |

The busiest merger's machine used 1.5 cores in both.

## Why no invariant is weaker

- An assembled copy must pass the same checksum as a transferred one. If a source is damaged or missing, all bytes are sent.
- A local write keeps the timeout of the call that it replaces, so a merger with a hung disk still chooses other holders.
- A holder could simply report that it has verified an object. But that read may precede the end of the other holder's period, and
  an age in the report would depend on two clocks. So a holder asks after its own period, and only a read that starts later answers it.

## What remains

Compressing segments takes 2.7-2.9 µs, decompressing the writers' frames 1.9-2.3, writing files 1.3 and the id index 0.7-0.8.

| Option | Why it was not built |
|---|---|
| Copy the writers' frames into segments | Frames of a few events are about twice as large as blocks, in every copy and for as long as they are kept, and are not grouped by kind |
| zstd with a hash table of 2,048 entries, or skipping positions, or both | On an idle core 1.49, 1.43 and 1.34 µs instead of 1.62, for 3%, 3% and 7% more bytes |
| Larger writes than 256 KiB | The small ones protect the log of a keeper on the same disk |

A block decompresses in 0.45 µs an event. A small frame costs more partly because each brings its own entropy tables, which take a quarter
of the time. All figures above precede the dictionaries, which remove those tables.

With dictionaries, the mergers' pages fell below the stored size from which a worker decodes them, and the event loop's share of a merger's
time rose to 33%. The size of a page's records now counts too, which restores 16%.
