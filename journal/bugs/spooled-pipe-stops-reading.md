# A spooled pipe stopped reading under a rate quota, and a signal then dropped its lines

**Found by** a tester of the clients' limits. 0.5.0 blocks at the same line.

**Symptom.** With a quota of 100 events/s, the producer of `append --file - --spool-directory` blocked after about 70,000 lines, although the spool had room. After `SIGTERM`, 82,830 lines failed with "the client is closed".

**Cause.** The command lets 65,536 lines wait for their results. A spool reported lines as spooled only in an outage, and slow acknowledgements are none. After the signal, that limit held the remaining lines until the client had closed.

**Fix.** Once a spool has synced delayed events and 16,384 callbacks are pending, it reports all of them as spooled. After a signal, the command reads its last lines regardless of the limit.

**Cost.** An import that the cluster takes slowly prints `"spooled":true` instead of timestamps, and reports a later refusal at its end. Such a pipe reads 65,536 lines every one or two seconds.

**Test.** `test_a_spooled_pipe_keeps_reading_under_a_rate_quota`. The rule after a signal has none.
