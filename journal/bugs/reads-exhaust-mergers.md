# Summaries, `latest` and many runs exhaust a merger's memory or CPU (B73, B75)

**Found by** a tester of the limits, on 0.5.0.

**Symptom.** One summary with too many groups took each merger to 8 GiB. A dozen `latest` reads of 3 million runs, or archiving 17 million, took one above 4 GiB. 32 replays of 1,024 runs each made another chronicle's reads fail.

**Cause.** Each slice's table, run table and pack build allocates before anything is charged, and no budget covers them together. A filter with many run ids costs far more than a scan, and goes on after its client has gone.

**Not fixed.** No attempt has been made yet. One budget per process has to be charged before each allocation.

**Expected failure.** `test_summary_with_too_many_groups_stays_near_its_memory_limit` and `test_replay_of_many_runs_costs_no_more_than_one_of_the_whole_story`. The `latest` reads and the build have no test of their own.
