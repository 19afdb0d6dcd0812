# Suspected bugs of claims and `storylog run`

**Found by** reading the code. Those that were real were fixed before 0.5.0 was released.

| Suspicion | Finding | Test |
|---|---|---|
| Blocks that are damaged between `accept-loss` and the full load count as accepted | No. A damaged block is an unreadable range like a missing file, and the load refuses to migrate across one | `AcceptanceDoesNotApplyToBlocksThatAreDamagedBeforeTheLoad` |
| A load that meets a lost partition is `UNAVAILABLE` | Yes: the store kept only the message. Waiting calls and listings now fail with each attempt that meets `DATA_LOSS`, so none gets an outdated error | `LoadOfClaimsFromALostPartitionFailsWithDataLoss` |
| `DATA_LOSS` leaves a successful command's claim unfinished | No, by reading: `run` repeats each call that fails with it, as for a quota | |
| The `exit` event is not fenced | Yes. A fenced writer would hold a released claim for up to 30 s, so the leader now stores the event with the finish or release. Only a command that has ended its claim itself gets an ordinary append | `OnlyTheHoldersFirstReleaseStoresItsEvent` |
| Ctrl-Z stops only `run` | Yes. It now stops the command's group first, with `SIGSTOP` | `test_run_stops_and_continues_with_its_command` |
| One refusal after a long outage counts as a lost lease | Yes. The time of calls that may have met a paused lease no longer counts | `DoesNotCountAnOutageTowardsALaterRefusal` |
| Two simulation seeds: `unchanged_since` is "after the cluster's time" after clocks step forward | By reading, the client had seen that time at another keeper. The leader now waits for it, as it does for an append | `ConditionWaitsForATimeThatItsClientHasSeen` |
| A repeated finish that adds `kind` succeeds without that event | Yes. The claim records the kind, and such a call fails like one with another result | `RepeatedFinishFailsIfItAddsAKind` |
