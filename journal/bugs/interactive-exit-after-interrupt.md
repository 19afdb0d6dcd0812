# An earlier Ctrl-C shortened the exit of an interactive interpreter

- **Found by** a tester of the clients, on 0.5.0.
- **Symptom.** A later, normal exit during an outage of 3 s cancelled its event after 1 s.
- **Cause.** `sys.last_value` keeps the `KeyboardInterrupt` of any earlier statement.
- **Fix.** It is ignored if `sys.ps1` exists.
- **Cost.** None.
- **Test.** `test_an_earlier_ctrl_c_does_not_shorten_the_flush_of_an_interactive_interpreter`.
