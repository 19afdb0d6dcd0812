# `archive verify` passed although a pack of etcd's catalog was missing

**Found by** a tester.

**Symptom.** The archive lost a joined pack while its sources still existed. The range was `DATA_LOSS`, and `archive verify` with etcd
succeeded.

**Cause.** It verified the record that a restore would rebuild, which substitutes the sources.

**Fix.** With etcd, the objects that overlap an archived extent of etcd's record are no candidates. That covers shared objects and rejected
twins too.

**Cost.** None.

**Test.** `PackArchiveTest.VerificationWithEtcdNamesAMissingPackThatARestoreCouldReplace`.
