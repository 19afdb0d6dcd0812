# A power loss made `spool flush` report damage

- **Found by** a tester of the clients, on 0.5.0.
- **Symptom.** After 16 of 32 power losses on ext4, `spool flush` reported `DATA_LOSS` for a few hundred bytes at the end of a segment.
- **Cause.** Probably a file that had its new size without the new data. A truncated end above the synced offset was no damage, but a zeroed one was.
- **Fix.** Zeros from the end of a frame to the end of the log count as a torn frame. Zeros that start inside a frame stay damage, since a payload can end with zeros. The power losses were not repeated.
- **Test.** `SpoolDirectoryTest.ZerosAfterTheLastFrameAreNotDamage`.
