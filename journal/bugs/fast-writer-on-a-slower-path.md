# A fast writer fell behind when its path became slower

**Found by** the developer of the [window's floor](../window-floor.md), in a simulation.

**Symptom.** A writer of 3 MB/s fell behind for good when the way to its keeper became 200 ms slower.

**Cause.** The floor was at most 256 KiB. A writer that needs more per round trip always had a backlog, which lowered the floor to nothing.

**Fix.** The floor has the window's own limit of 8 MiB. All floors together are still one second of a load that the cluster has sustained.

**Cost.** If a link saturates, a few fast writers can now queue that second on it, as many slow ones already could. That was not measured.

**Test.** `SteadyWriterTest.FastWriterKeepsUpWhileItsRequestsAreDelayed`, the former expected failure.
