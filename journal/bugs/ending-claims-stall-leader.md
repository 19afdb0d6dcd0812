# The end of a large claim table made leaders fail over in a loop

**Found by** a tester of the limits.

**Symptom.** A story had 180,000 expired claims, and got a retention of 3 s. Two partitions then changed their leader about once a second for as long as calls came, and no take succeeded within 60 s. With 50,000 claims there was one failover.

**Cause.** The leader removed all ended claims in one task, which outlasted the failure detector. Each successor loaded their checkpoints, and removed them in one task again.

**Fix.** The table has an index by the retention's start. The leader raises its logged cutoff in steps that end about 512 claims each, and stops a step at a running lease or fence. Each step is a cutoff that a slower coordinator could have
reported, so no invariant changes. Removing the entries of one logged cutoff over several tasks was rejected, because every lookup and index would have had to skip the ended ones. A load drops ended claims as it reads them.

**Cost.** About 70 bytes for each unfinished claim, which its estimate does not count. Calls that need the cutoff wait for the last step.

**What remains.** A full load, as after an accepted loss, still ends its claims in one task. The search for endangered leases scans the table, and a discarded table is freed at once.

**Tests.** `ClaimTableTest.CutoffRisesInSmallStepsAndStopsAtARunningLease` and `ClaimRetentionTest.ManyClaimsEndAroundARunningLease`. The simulation does not count CPU time, so only the tester's script shows the failovers.
