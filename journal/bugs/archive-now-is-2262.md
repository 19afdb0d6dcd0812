# `now` was the year 2262 in an archive with a deleted story

**Found by** CI: four tests of `test_archive_replay.py` failed on a slow machine.

**Symptom.** `archive replay --end=now` printed a verdict that ended at the highest timestamp, which the command line and the Parquet export refuse. A relative start such as `-1h` skipped every event.
Those verdicts were incomplete, so none was wrongly final.

**Cause.** `now` is raised to the highest watermark in the archive, and the catalog of a deleted story has the highest timestamp. Any archive had that once a merger had marked a deletion, in any chronicle.
The fixture waited correctly, but usually stopped its cluster before that mark.

**Fix.** Deleted catalogs do not count. **Cost.** None.

**Test.** `BackupContentTest.CatalogOfADeletedStoryDoesNotAdvanceNow`.
