# A paused coordinator behind one host name delayed each new client by 2 to 7 s

**Found by** an independent tester of the [fix for the hang](paused-coordinator-blocks-host-name.md).

**Symptom.** With the first of a name's three coordinators paused, a first call with a timeout below 2 s failed.

**Cause.** A name counted as one coordinator and had one connection, so no call was hedged. The client tried the next address only after it had closed the silent connection.

**Fix.** While a session knows only one coordinator, it also uses one alias, `HOST:PORT#INDEX`, for each further address of that name. An alias has its own connection,
which resolves the name as usual and starts at that index. Calls are then hedged and retried as with listed coordinators. Aliases hold no IP address, which could become
stale. They are not used once a reply has listed the coordinators, because two addresses of one paused machine would occupy both attempts of a hedged call.

**Cost.** None with numeric addresses, a list, or a name with one address. Otherwise, a first reply that takes over 20 ms opens a second connection, and an error
can name an alias. With all coordinators down, the aliases share the call's backoff. etcd, split stories, windows and retentions are not involved.

**Measured.** With the first coordinator paused, 30 new Python clients each connected and appended in at most 0.1 s, with and without TLS. A client that had already
resolved a story took 1.0 s: it knows the paused coordinator both by the name and by its own address.

**Test.** `test_client_uses_second_address_when_first_accepts_connections_without_replying`. It repeats its call with a timeout of 1.5 s until one succeeds, because a loaded
machine can exceed that. Without the fix, none does.
