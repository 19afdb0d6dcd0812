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

## Not measured

A year of 60 stories, packs of full size, real S3, and the rate of copying an index of gigabytes.
