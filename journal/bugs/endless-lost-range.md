# After a restore, a connected client saw a lost range without an end

- **Found by** an independent tester of the clients.
- **Symptom.** A client had read a story that the archive lacked. After `recover` and `accept-loss`, each of its reads of the
  chronicle failed with `DATA_LOSS` for a range that ended in 2262.
- **Cause.** `RegistryReader` ends the lifetime of a story that no coordinator knows with the recovery's unknown range. It took these
  ranges from the registry's cached layout, which predated the recovery.
- **Fix.** If no cached range ends the lifetime, the reader fetches the layout again, which also updates the cache.
- **Cost.** One request to a coordinator in that case.
- **Test.** `test_connected_client_reads_a_chronicle_after_a_restore_has_lost_one_of_its_stories`.
