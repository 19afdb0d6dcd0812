# An HTTP follow from `now` skipped events when it reconnected

**Found by** a tester of the connectors, on 0.5.0, with a story of a long window in the followed chronicle and a restart of the coordinator.

**Symptom.** Five of ten acknowledged events never arrived, without an error.

**Cause.** A follow has no batch before its start is final, and only batches had ids. The client therefore repeated its URL without `Last-Event-ID`, and `now` was resolved again.

**Fix.** If a follow with a relative start has no batch within 500 ms of resolving it, the response begins with the start's cursor as an id without data. That claims nothing about finality.
Sending it at once would give status 200 to the errors that a scan finds in its first milliseconds. A client whose connection ends before the response has begun cannot count on a start.

**Test.** `test_follow_from_now_has_an_id_before_its_start_is_final`.
