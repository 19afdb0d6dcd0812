# Where merged files go, and how fast they are repaired

## Three full disks of 27

At 1.2 million events/s, three mergers filled their 8 GiB after about a minute of the peak, while the mean was near 1.5 GB. Builds then failed with `OVERLOADED` until the end.
The first guess was the hot story. But the three were the first mergers of their zones, in the order of names. A builder sent its second copy to the next
merger in another zone, so each of the three took the copies of a whole zone: ten shares instead of two. The simulator gives out zones in turn, which hid that.

| Second holder | Most second copies on one merger, relative to the mean, for three zones of nine | |
|---|---|---|
| The next in another zone | 9 | Before |
| The next in a ring that alternates the zones | 1 | Unequal zones and suspended mergers load one merger again |
| **A random one in another zone, if neighbors share a domain** | Below 1.15 (tested) | Chosen. More pairs share files, so a loss of disks in two zones more often loses some, and less each time |

Two more rules would have failed at an even load too:

- **Packing began at 2 GiB of free space.** A pack frees its sources after the grace period, and 19 MB/s need 2.3 GB for that (calculated). A merger now packs early
  while its recent rate would fill the disk within 1.5 grace periods. It then waits for a quarter of that period, or each merge of each story would be a pack.
- **Only a file's first holder asked for its pack.** A full second holder waited for `tiers.archive_after`. It now asks itself.

Only a simulation has tested these changes.

## Repairs behind a slow etcd

One fault campaign, at a load average above 400, had 429 files without a second copy 120 s after a zone's disks were wiped. Its seed passed when it was repeated at a normal load.
A simulation wiped one of four mergers with 100 to 500 such files, under continuous appends:

| Condition after the wipe | Seconds until every file had two copies | Runs |
|---|---|---|
| No other fault | At most 10 | 2 |
| etcd's latency is 0.1-1.1 s each way | 11-29 | 8 |
| 0.7-1.3 s, with a timeout of 2 s | 17-97 | 8 |
| 0.1-0.9 s, and 40% of the requests fail | 76-107 | 2 |
| Each job on the mergers takes 0.1-0.6 s | 43 | 2 |

No run had a file that stayed behind. A repair needs four or five consecutive requests to etcd and one to a coordinator, and starts over after a failure, so the
symptom is what a saturated etcd costs. Dividing the catalog's transaction after each conflict changed 1 of 24 runs, and was dropped.
`Repair.FinishesWhileRequestsToEtcdAreSlowAndFail` keeps a bound.

A second guess was that a repair's compare-and-swap starves beside an owner that publishes every 50 ms. With etcd's latency at 20, 100 and 300 ms, 900 to 1,200 extents were repaired within 15 s, so that was wrong too.

The tail came from starting over: one failed read ended the publication, and the next attempt probed the catalog and copied the segments again. A move now repeats only
its publication, up to six times. These are 40 simulations each, with 0.1-0.9 s of latency and 40% of the requests failing:

| Seconds until no file lacked its second copy | Median | Maximum |
|---|---|---|
| No archive, before; after | 15; 15 | 100; 39 |
| With an archive, whose packs also end that state, before; after | 26; 22 | 48; 42 |

The campaign's 120 s were never reproduced. `Repair.PublishesItsFirstCopyAfterAFailedRequestToEtcd` is the test.
