# A restore deleted other tools' objects

**Found by** a tester.

**Symptom.** `backup restore` deleted `ids/users.csv` without any flag, and files such as `packs/model.tar` with `--replace`.

**Cause.** It deleted all that it listed below storylog's prefixes. `backup create` likewise copied such objects.

**Fix.** `is_archive_key` has the patterns of all keys. A backup copies, and a restore counts, writes and deletes, only keys that match.

**Cost.** A new kind of archive object must be added to that function.

**Test.** `BackupRestoreTest.OtherToolsObjectsAreNeitherCopiedNorDeleted`.
