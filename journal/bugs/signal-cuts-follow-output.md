# A signal cut the output of `follow` if its consumer was slow

- **Found by** a tester of the clients, on 0.5.0.
- **Symptom.** 612 lines followed the last progress mark, and the last of them was cut.
- **Cause.** The command got 3 s to finish a batch of up to 1 MiB.
- **Fix.** The signal enlarges the output pipe to 1 MiB, and the 3 s restart with each 4 KiB that is written. That covers the results of `append --file` too.
- **Cost.** A command can outlast the signal for as long as its consumer keeps reading. A second Ctrl-C ends it.
- **Tests.** `test_interrupted_follow_ends_with_a_mark_for_a_consumer_that_reads_only_later`.
