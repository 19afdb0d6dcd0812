# The rebuild of a manifest revived a pack that was given up

**Found by** a tester of the lower tiers, on 0.5.0.

**Symptom.** A pack was given up, its event was appended again, and the manifest with the lost range was lost. After its rebuild, a complete replay had the id twice.

**Cause.** Only the manifest recorded the abandonment, and the pack stays in the archive for 30 grace periods.

**Fix.** The catalog record lists such ranges in `abandoned_ranges`, and the rebuild selects no pack or manifest that overlaps one. A merger of 0.5.0 drops that field. The rebuild therefore also compares
its event count with the manifest's. If it is higher, the damaged packs become lost ranges, and if that does not suffice, the command fails.
Keeping lost extents out of manifests would also work, but would not help those that exist.

**Cost.** Up to 256 ranges in the record of a story with losses.

The tester's script damages an id section to have the pack given up. That [is now repaired](damaged-pack-table-stays.md), so its set-up fails. A copy that damages a block
and restores it after the command shows the bug on 0.5.0, and passes with the fix.

**Tests.** `AcceptedLoss.OutlastsTheRebuildOfItsManifest` and `OfAnEarlierReleaseOutlastsTheRebuildOfItsManifest`.
