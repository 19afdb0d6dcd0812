# `status` reported `zone` before the merged files had moved

**Found by** two testers, of zones and of outdated state, in 0.5.0.

Just after the first merger of a second zone had started, `status --wait` returned with `tolerated_failure: zone`. The loss of the first zone then destroyed all merged events.

**Cause.** The coordinator judged by the new failure domain, and the mergers checked their files against the former one. Nothing compared the two.

**Fix.** A merger reports its failure domain, and one that differs from the coordinator's is a problem. A file whose holders have come to share a domain during its
transfer is discarded and stored again. The probe also compares the states of the nodes with etcd's, as it did their records. A merger of 0.5.0 reports no domain, which is accepted so that
`status --wait` works during an upgrade.

**Cost.** One more listing of etcd for each status.

**Test.** `SecondMergerZoneTest.ReportsTheZoneOnlyOnceTheMergedFilesHaveMoved`.
