# An empty `STORYLOG_ENDPOINT` selected the default address

- **Found by** an independent tester, by reading. It then showed in an empty network namespace.
- **Symptom.** With the variable set but empty, as after a failed lookup in a script, commands used 127.0.0.1:7400, where another
  cluster may listen. `--endpoint ''` was refused.
- **Cause.** The argument parser treats an empty variable as unset.
- **Fix.** The default applies only if the variable is unset. An empty endpoint is `INVALID_ARGUMENT` in every client.
- **Cost.** A script that relied on the empty value must unset it.
- **Test.** `test_an_empty_endpoint_variable_is_an_error`.
