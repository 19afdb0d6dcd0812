# An archive without room for a snapshot deleted nothing

**Found by** a tester's reading of the code.

**Cause.** A deletion waits for the archive's mirror, unless the archive refuses a probe of 4 MiB. A mirror that restarts begins with a snapshot. If the free space was
between those two sizes, the mirror never advanced and each probe succeeded.

**Fix.** The probe has twice the size of the largest object of the mirror, and at least 4 MiB.

**Test.** `StalledMirror.DeletionFreesSpaceInAnArchiveThatIsTooFullForASnapshot`.
