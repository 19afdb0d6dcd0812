# Two users shared one file of refused events

- **Found by** a tester of the clients, on 0.5.0.
- **Symptom.** In a shared directory, the second user's first refusal blocked that user's spool for good, while `flush` succeeded. If the first user had made the file writable, it received the second user's payloads.
- **Cause.** The file was named by the story alone, and opened without a check of its owner. The sender retried any failure but a full disk as an outage.
- **Fix.** A file that is not private to the user is left alone, and the lines go to one with a random name. A name with the user id could be created by another user too. Any failure to write them now keeps their segment,
  as on a full disk, and sending continues. Segments are created with `O_EXCL`, and a sender reads none that has another owner than its header.
- **Cost.** A second user gets one file for each log that has refusals.
- **Tests.** `test_a_file_of_refused_events_that_is_not_private_gets_no_payload` and `SpoolDirectoryTest.AnExistingFileWithTheNameOfASegmentGetsNoEvent`.
