# Concurrent phases and shared caches in CI

## Problem

`.ci/run` took 25 minutes on 32 cores, in three stages. The Python tests took 11 minutes for 18 CPU-minutes on 8 workers, and clang-tidy repeated
about 100 CPU-minutes in every run ([test runs](test-runs.md#concurrent-steps-in-ci)).

## Scheduling

The phases form a graph, which `make --jobs --keep-going` runs. Bash cannot wait for a sibling's child, so it would have needed marker files.

- Tests start only after both foreground builds. With empty caches, the portable build would otherwise run at normal priority beside the C++ tests.
- At most two phases compile at once, and `JOBS` allows 2 GiB for each job. Four phases of 32 jobs could need 128 GiB.
- Below 8 jobs the phases run in sequence, since priorities do not protect two test phases from each other.
- In a fresh clone, installing the tools, the toolchain and five interpreters from a warm package cache took 65 s on a busy machine. It overlaps the release build.
  PyTorch's environment is not on that path: the phase that needs it installs it.

## Longest Python tests first

xdist's `load` mode hands each worker a block of consecutive tests, so a sorted list would give the longest ones to one worker. Debian 12 has
xdist 3.1, which lacks `--maxschedchunk` and `worksteal`. `loadgroup` hands out one group at a time, and a test without a group is its own.
Tests that share a module fixture form a group. The packaging tests do not, because they are long; their workers share one build of the packages through a file lock.

The durations come from earlier runs and not from a committed list, which would go stale. The controller reads them and passes them to the workers: a
concurrent run could rewrite the file, and xdist fails if two workers have different orders.

## The key of clang-tidy's cache

Plain `-E` output lacks `NOLINT` comments, macro definitions and repeated includes, on which findings depend. `-frewrite-includes` keeps all text.
Only passes are cached. For the six files of `src/rpc`, a run took 57 CPU-seconds, and 1.3 from the cache.

## Starved clusters

With zones, packs and the shorter tick, 24 Python workers alone raised the load average to 230, and two runbook tests missed timeouts of 10 s. Their set-up took 120-175 s.
Linux's autogroups give each session an equal share of the CPU, whatever its niceness. Each node of `storylog local` has its own session, while all machines of the runbook tests
shared one with pytest and the compilers. Each such machine now has a session, and there are 16 workers. The two changes were not measured separately.
etcd took 30-40% of a core in the longest tests; why is not known.

## One disk for sixteen clusters

A CI run of bd3a07a6 failed 28 Python tests, after 38 minutes. Many had waited 120 s for a healthy cluster, and their status lacked a merger or a coordinator. The sanitizer builds were linking 5 GB of programs
beside them, and the C++ tests and the simulation were running too. Niceness does not order the disk's queue.

| The Python tests, on 32 virtual cores that lost 25-45% to their host | Share of the time in which a task waited for the disk | Load average |
|---|---|---|
| 16 workers on the disk, beside some linking | 60-96%, at 50-100 MB/s and 300-1,000 flushes a second | 180-270 |
| 12 workers on tmpfs, beside compilers | 0% | 110-120 |

In a sample of 4 s, 92% of the bytes came from the keepers' threads that write the logs. So no other tests run beside those on real processes any more, and their data is on tmpfs.
No test's limit, workload or seed has changed, but their fsyncs are now free unless a test stalls them. The cost: CI no longer finds bugs that only an accidental stall of the disk shows, and
that run had shown some. The simulation's slow disks, the tests that stall fsyncs, the sanitized load test, `make test` and the fault campaign remain. Fewer workers on the disk were not tried: the tests take
16,000 s in all, so eight would need over half an hour.
