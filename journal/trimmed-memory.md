# Releasing trimmed memory

**Problem.** While `bench/run_queries.py` filled one story with 100 M small events, the writers once stalled for 42 s. A second run
stalled for only about 5 s, but showed a mechanism: `merged_through` advanced by 3 s, and `storylog_keeper_index_bytes` fell only from
581 to 541 MB.

**Cause.** At about 750,000 caller-chosen ids a second, 5 s of events exceed a story's share of the index on three keepers, and its appends are
refused. A replica released trimmed events only when it applied an entry: 512, plus four for each new id. Without new ids that is
12,800 a second, so each 100 ms by which the writers overshoot the limit can cost 6 s.

**Change.** A timer continues the release, in the same steps of 512. Larger steps would delay the event loop, and not counting the trimmed
events would let the memory exceed its budget.

| 8 M events, `keeper.memory_bytes=384MiB`, load average 150, one run each | Before | After |
|---|---|---|
| Stalls of an append: median, longest | 6.2 s, 9.6 s | 4.3 s, 5.9 s |

With default settings and 100 M events, a probe's longest append fell from 3.6 s to below 1 s.
The remainder is `tiers.merge_after`, because the mergers do not know that a story is refused. Telling them would remove most of it.

**Wrong guesses.** No keeper was exhausted or excluded, and no merger counted as dead. During the stall `merged_through` stayed about 5 s
behind.
