# Trade-offs in the data path

**Problem.** The fleet shape costs 42 µs of server CPU per event and bulk 15 µs, against targets of 33 and 10. Five design
choices were suspected, so both sides of each were built. Commit `d656e20` has them behind environment variables and needs
liburing; `9ea0bea` reverts it. Each row below changes one thing.

## Fleet

`baseline --warmup 9s --duration 5s`: 50,000 events/s on three keepers, two runs each. Three clusters ran at once, on ten
cores each and one disk, which raises every tail. Differences of one unit in the first column, or of 10 ms, are noise.

| Variant | Thousand events per CPU-second | Ack p99, ms | Time-to-final p99, ms |
|---|---|---|---|
| Defaults | 18, 19 | 46, 50 | 73, 73 |
| Two copies (`STORYLOG_TWO_COPIES=1`) | 19, 20 | 56, 73 | 80, 98 |
| LZ4 in the leader (`keeper.min_compressed_entry_bytes=2KiB`) | 18, 18 | 46, 51 | 74, 79 |
| io_uring (`STORYLOG_IO_URING=1`) | 18, 19 | 52, 40 | 82, 72 |
| Appended WAL (`STORYLOG_APPENDED_WAL=1`) | 18, 18 | 47, 42 | 74, 71 |
| Recycled WAL with `O_DIRECT` and `O_DSYNC` (`STORYLOG_DIRECT_WAL=1`) | 19, 18 | 51, 44 | 79, 74 |
| At least 1.5 ms between syncs (`STORYLOG_SYNC_INTERVAL_US=1500`) | 19, 18 | 52, 50 | 85, 78 |
| `keeper.poll_interval=0s` | 18, 17 | 43, 54 | 72, 82 |
| `keeper.poll_interval=1ms` | 20, 19 | 51, 40 | 83, 70 |
| `replication.batch_interval=0s` | 16, 16 | 50, 57 | 82, 90 |
| `replication.close_interval=100us` | 18, 18 | 42, 47 | 72, 76 |
| `keeper.page_interval=0s` | 17, 17 | 49, 55 | 77, 76 |

## Bulk

`bulk --warmup 7s --duration 6s`, alone on the machine, one run each.

| Variant | Events/s | Per CPU-second | Disk writes, MiB/s | Ack p99, ms |
|---|---|---|---|---|
| Defaults: LZ4 in the client | 952,000 | 66,000 | 1,448 | 72 |
| LZ4 in the leader (`STORYLOG_PLAIN_CLIENT=1` and the 2 KiB setting) | 876,000 | 64,000 | 1,232 | 75 |
| Compression only in the merger (`STORYLOG_PLAIN_CLIENT=1`) | 166,000 | 41,000 | 476 | 1,753 |
| Direct WAL | 900,000 | 72,000 | 1,296 | 68 |
| Two copies | 1,051,000 | 74,000 | 1,240 | 63 |

The disk's bandwidth would allow about 450,000 events/s without compression. That run probably had a [congestion collapse](congestion-collapse.md).

## Decisions

- **Three copies.** Two-member epochs, with a third keeper joining on a failure, save 5-11% of the CPU time. But each commit
  then waits for both disks, and ack p99 rose by a third. A paused follower would also stop commits until it is replaced.
- **The client compresses large batches**, now with zstd ([bulk-path.md](bulk-path.md)).
  For small appends, compression in the leader stays as a setting: at 300,000
  events/s it cut disk writes from 1,020 to 545 MiB/s and raised the keepers' CPU time by up to 10%. It later became the
  default ([fleet-speed.md](fleet-speed.md)).
- **epoll.** The io_uring variant keeps epoll for readiness, and submits an iteration's receives in one call and its sends
  in another. It gained nothing, because the time goes to TCP itself and not to entering the kernel. Multishot receives
  were not tried.
- **The buffered, recycled WAL.** Direct writes saved 8% of the CPU time in one bulk run but not in the fleet shape, did not
  raise throughput, and would send reads of evicted entries to the disk. Recycling matters only on small machines
  ([keeper-speed.md](keeper-speed.md)).
- **The intervals stay.** Against immediate sends, entry batching gains 15%, page batching 8% and the poll interval 5%. The
  close interval has no effect under load, where every entry closes. A 1 ms poll interval may gain 5% more, but an append
  can wait for it four times.

## What failed

The first comparison used the full `fleet` scenario. The hypervisor withheld between 0 and 12 of the cores from run to run,
which hid every effect on latency. It did expose a liveness bug, described in [etcd-gateway.md](etcd-gateway.md).
