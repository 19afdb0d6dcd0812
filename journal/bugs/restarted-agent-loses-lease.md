# A restarted agent that claims again loses its lease

**Found by** two testers of 0.5.0.

**Symptoms.** While the mergers are down, the call waits for the agent's own payload for its whole timeout, and another agent wins meanwhile. MCP's
`claim(keep_alive=true)` starts no renewals when it finds the earlier win.

**Causes.** `ClaimCall` limited the payload read only for updates, and there to 2 s whatever the lease. `ClaimTools.claim` tested only `won`.

**Fix.** Every call of the owner waits for a third of the remaining lease, between 0.5 and 2 s. MCP starts one keep-alive for each claim that the caller holds.

**Cost.** An owner's status lacks the payload, and is not `complete`, if the read takes longer.

**Tests.** `ClaimTest.RestartedOwnerKeepsItsLeaseWhileItsPayloadIsUnreadable` and `test_repeated_claim_keeps_the_lease_of_an_earlier_win_alive`.
