# Leases and conditional claims

**Problem.** In a trial with three agents, one that died after its claim dropped the run, a paused job and its replacement both stored
a result, and 18 of 100 claims won on a stale view. The design that followed was a chain of events that clients
search. Release 0.5.0 [replaced it](claims-at-one-leader.md).

## Finding the newest step

Retention removes a chain's early steps, so the search must work without step 0. These options were compared by reasoning; only the last was built.

| Option | Verdict |
|---|---|
| Consecutive numbers and an exponential search | Misses a retained window such as steps 70 to 90 |
| The same, with a scan if the story has expired events | Exact, but every new claim would scan the retained story |
| The claim's id in the kind or run id, and `latest` | One read, but a finish would no longer have both kind `claim` and the user's run id |
| The claim ends with its first event | A lease that is being renewed would be lost after one retention |
| Marker events at round times | Doubles the events |
| Numbers that are round times, after 16 consecutive ones (chosen) | One lookup enters the chain at any time. A long chain can be forgotten one step before its last event expires |

A free id does not prove that no step had it. Checking after the append would leave invalid steps that become valid when their evidence
expires, so the keeper checks it before storing (`required_ids_from`). That is the only change to a server.

A conditional take could be an intent and a confirmation, which spares readers the check. Competing takes could then supersede each other's intents
forever, so it is one step that every client evaluates. A check before the append keeps most stale calls out of the story.

A long claim's finish is found only while its predecessor is retained. Repeating the finish would store two results, and a crash could
omit the second, so a renewal precedes it instead. A take whose range is unreadable first counted as valid, which named stale calls as
owners. Counting it as stale would allow a second winner, so other takes now fail while its lease runs.

## Measurements

`bench/run_claims.py --repeats 5`, medians in ms, in one run. The local cluster had its data in memory (tmpfs), so commits cost no fsync, and
the 32-core machine had a load average of 100. The long claim has 1,000 steps, and each listed one 20. Each cell is for a story of 1,000
events, then one of 3 million, both merged.

| Call | Python | asyncio | Command line | HTTP | MCP |
|---|---|---|---|---|---|
| Claim | 0.9, 0.9 | 1.1, 1.4 | 16, 18 | 1.5, 0.9 | 4.0, 4.3 |
| Renew | 0.6, 0.5 | 0.7, 0.4 | 17, 29 | 1.0, 0.6 | 2.7, 2.5 |
| Take over | 1.5, 0.9 | 1.7, 1.4 | 19, 21 | 2.0, 0.9 | 4.2, 3.0 |
| Finish | 0.4, 0.2 | 0.4, 0.4 | 35, 19 | 1.0, 0.6 | 2.5, 2.3 |
| Release | 0.6, 0.2 | 0.7, 0.3 | 23, 21 | 1.4, 0.6 | 3.1, 2.7 |
| Conditional claim | 19, 0.6 | 20, 1.0 | 42, 18 | 20, 1.3 | 22, 3.7 |
| Lose the long claim | 4.5, 26 | 3.9, 19 | 36, 126 | 3.6, 22 | 9.7, 27 |
| List 100 claims | 70, 134 | 64, 117 | 77, 264 | 34, 116 | 47, 142 |

Only the command line starts each call without a remembered step. In another run, the small story's conditional claim took 0.6 ms from Python;
a keeper's tick of 20 ms would explain the difference, but that was not confirmed. While lookups by id still scanned the merged tier, the large
story did not finish within 100 s.

## Checks

Of the first 20 seeds, of which about half use leases, the simulation caught an early takeover in 9, an ignored generation in 9, a search that ends
early in 7, and a condition that is checked only before the append in 5. The checker's first version took `LEASE_LOST` as an exact state
instead of a lower bound, and so failed 41 of 100 correct seeds.
