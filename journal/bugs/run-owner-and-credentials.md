# Two `storylog run` processes share an owner, and a command gets no credentials

**Found by** three testers of 0.5.0.

**Symptoms.** In two containers of one host, both processes were `HOST:1`. After `OUTCOME_UNKNOWN`, each took the one win for its own, and both launched.
The command of `run --ca-file --token-file` could not connect.

**Causes.** The default owner was not unique, and only the endpoint was passed on.

**Fix.** The owner has 64 random bits. `run` renews once before the launch, so that an outdated reply starts nothing. It passes its credentials in the
environment, with absolute paths. A token from a pipe goes into `STORYLOG_TOKEN`, and a node's certificate into two new variables.

**Tests.** `test_default_owner_has_more_than_the_host_and_process_id` and `test_command_of_run_connects_with_its_credentials`.
