# A signal during Python's finalization ended a job without a flush

- **Found by** an independent tester of the clients.
- **Symptom.** A job's `SIGTERM` handler called `sys.exit`, and a second `SIGTERM` followed 100 ms later. The job died at once, and
  0 of 100 buffered events were stored. `SIGINT` had the same gap in every program.
- **Cause.** Finalization gives each signal with a Python handler its default action before it frees the modules. The native
  handlers returned only afterwards.
- **Fix.** After the last exit handler, those signals get the native handler, which finalization leaves alone. The program's own
  handlers stay in place for as long as its exit handlers run.
- **Cost.** None.
- **Test.** `test_signal_during_finalization_flushes_despite_a_python_handler`.
