# A forked `LoggingHandler` resolved relative paths again

- **Found by** an independent tester of outside contracts, by reading. The test below then showed it.
- **Symptom.** A child that had changed its working directory spooled into another directory, which no `spool flush` of the
  configured one sends. By the code, it would not find a relative `ca_file` or `token_file` either.
- **Cause.** The child connected and opened its writer with the paths as they were given.
- **Fix.** The paths, and those from the environment, are made absolute when the connection and the handler are created.
- **Cost.** None.
- **Test.** `test_logging_handler_of_a_child_keeps_its_spool_directory`. The credentials have no test.
