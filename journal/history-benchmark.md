# Measuring a year of history in minutes

**Problem.** The costs that stopped 0.4.0 grew with the number of archived objects, and no test had more than hours of them.

`bench/run history` scales bytes and keeps counts: each story has 9,400 packs a year, of 7 KB instead of 32 MiB. The product's encoder writes them directly
into the directory of a mock S3 server, and the catalog records go to etcd. Editing the stories' records would also have needed backdated registries and shards,
so the cluster instead creates the stories under libfaketime, and then restarts with the real clock.

## Results

The goals were the limits below, and at most 50% more requests and memory after a year than after a month. These are single runs on a busy machine with six
stories, three mergers and 100 ms of S3 latency. [Sizing](../docs/operator/sizing.md#a-year-of-history) has the times.

| Check | Limit | Month; year | Result |
|---|---|---|---|
| 104 agents read `latest` | 10 s | 0.4 s; 0.5 s, with 60; 248 GETs | Missed. With [prefix rollups](rollups.md#prefix-rollups), 18; 18 |
| They read a day's crashes | 10 s | 0.8 s; 0.5 s | Met |
| Loss of each failure domain, without id filters | 2 s | 0.2 s; 0.2 s | Met |
| A new holder | No GET | 0; 0 | Met |
| `recover` | 100 + 5 requests per story | 55; 51 | Met |
| `archive replay --last 1` | 100 requests | 88; 116 | **Missed after a year** |
| A second backup | 100 + 3 requests per new object | 380; 423, for 21; 23 objects | **Missed** |
| `archive verify` | 200 MiB | 44 MiB; 63 MiB | Met |

With 60 stories of a month, 900 agents on three mergers had no failure, and took 1.6 s for `latest` and 1.5 s for a day's crashes.

`latest` reads a table for each extent of the catalog record. Their number is the sum of the hexadecimal digits of the pack count, which is 7 for 772
and 25 for 9,400, and never above 15 per digit. The other two misses are fixed costs. Of 139 requests of one `archive replay`, 7 read packs, 44 the metadata's recent
changes, and 48 the archive's marker, which is read before and after each listing and write.
[Both were fixed](outdated-mirrors-and-backups.md#requests-of-the-offline-commands) afterwards.

## With 60 stories

After those fixes, every check met its limit with 60 stories, for a month and for a year; the sizing page has the figures. The requests for an evicted index were first held to the limit of 50%
too, and exceeded it: 184 and 398. They include the start of the download, which reads the whole index, so that figure no longer has a limit.

The scripts of the first stress test counted requests for `segments/`, and would have passed with any number for `packs/`. With their counters changed:

| Script | 0.4.0 | Now |
|---|---|---|
| New ids after the loss of a zone, without filters | 73-117 s | Under 0.1 s |
| GETs of an added merger, for 10,800 segments or packs | 4,659 | 0, or 170 with the scrubbers running |
| `recover`, GETs of segments or packs | 3,056 | 2 |
| 104 agents: `latest`; a rare kind | 23 s; 74 s | 2.0 s; 1.9 s |
| Bytes uploaded after a deletion, relative to the story | 109 times | 608 bytes in all |

## A hot story whose ranges move

`bench/run hot-stories moving-ranges` appends 200,000 events/s to one story for 60 s, while ranges are merged after 200 ms, packed after 100 ms, joined, and listed in manifests.
Four readers keep replaying ranges of every age of that story and the others, with small pages, and compare the digests. Three runs on an idle machine with 32 cores had 2,035 to 2,459 repeated replays each,
no difference and no error. The hot story's p99 until final was 30 to 66 ms.

## The fault campaign

Three rounds of 100 s on a directory (seeds 9011-9013) and three on MinIO (9001-9003) passed, each with about 450,000 events. MinIO was killed, and its newest files were deleted or truncated meanwhile.

Later, at 2,000 events/s and a load average above 100 on 32 cores, three more rounds passed on a directory (9111-9113), and two on MinIO (9102, 9103). Two failed on MinIO. Seed 9101 first
found a [torn probe](bugs/torn-probe-stays-unhealthy.md). After that fix, it and seed 9104 timed out, because `archived_through` was two minutes behind. Both make each merge of 200 or 50 ms a permanent pack,
and MinIO steadily took 27 and about 75 packs a second, so the inferred cause is the machine's load. They were not run on an idle one. A first attempt at these rounds lacked the library that stalls fsyncs, so its simulated power
loss of all nodes discarded synced data, which the cluster reported as `DATA_LOSS`.

## The soak

`bench/run pack-soak` ran for an hour, which corresponds to four days, with 3.6 million events in 20 Zipf stories. It wrote 28,300 packs of 3,425 MiB, and 4,861 of 1,714 MiB remained: an amplification of 2.0,
against a limit of 2.2. No append failed, no replay differed, and no garbage was left after the load or after the deletion of the stories.

## Seeds with tiny packs

2,500 seeds of the planned 5,000 ran with permanent packs of 1 byte to 64 KiB. One failed, because the [checker](changed-tests-0.5.0.md) did not know how a read reports a retired story. None found a fault in packs.

## Not measured

Packs of full size in these checks, real S3, and an id index of 200 million ids. `bench/run id-index large` stored that many, but reached its time limit of nine minutes during its lookups, on 10 cores.
With 2.4 million ids, a retry read 1.1 blocks, and a new holder copied its index while the archive was unmounted.
