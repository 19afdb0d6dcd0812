# An intact pack with a large run table was reported as lost

**Found by** a tester of the limits, on 0.5.0.

**Symptom.** A pack had 2.5 million run ids with a long common suffix. The scrubber reported it as damaged, and `story accept-loss --object` gave up its events.

**Cause.** The writer limited only the compressed size of a run table, to 1 MiB. `verify_segment` decompressed it with a limit of 256 MiB, and reported a larger one as `DATA_LOSS`.
More generally, any damage of a derived section counted as a loss of the segment's events.

**Fix.** `can_store_run_table` applies both limits, for segments and manifests. Verification only compares the table's checksum, so the packs that 0.5.0 wrote are intact again.
`verify_or_repair_segment` derives a damaged id section or run table from the blocks, so a repair, a pack, the id index and `accept-loss` all get an intact segment.

**Cost.** Verification is cheaper. The scrubber no longer reports a pack whose events are all readable; `archive verify` still does.
A damaged id section remains a loss if it has the format of version 1, or if its row group exceeds the limit of one read.

**The other readers' limits**, by reading:

| Format | Reader's limit | Writer's bound |
|---|---|---|
| Block | Twice the largest payload | It ends with the event that reaches 128 KiB |
| Segment index | 32 times the segment | The size of an entry; a pack closes at 512 KiB of indexes |
| Summary | 256 MiB | Part of a pack, which closes at 128 MiB at most |
| Manifest, file table | 256 MiB | 1,024 extents and a run table; the segments of one build or move |
| Rollup, prefix rollup, statistics sections | 64 MiB and more | The writer omits larger ones |
| Statistics index | 16 MiB | 256 kinds of 64 paths. It is derived, and a summary reads the events without it |
| Backup index | 256 MiB | A fixed number of objects |
| Mirror | 16 GiB | The size of etcd |

**Tests.** `Segment.StoresNoRunTableThatItsReadersRefuse`, `Segment.WithAnOversizedRunTableOfAnEarlierReleaseIsIntact` and `DamagedSection.*`.
