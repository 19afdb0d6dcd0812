# `resend` stored an expired event again, after later ones

**Found by** an independent tester of [the previous fix](resend-reorders-with-retention.md). Release 0.3.0 has it too.

**Symptom.** A story had a retention of 15 s, and an ordered writer's replies were dropped for 23.5 s while its requests arrived. All
seven events failed. After `resend`, the story had 2, 3, 0, 1, 4, 5, 6. Without a retention, the order was right.

**Cause.** The unanswered attempts had stored 0 to 3. Events 0 and 1 then expired, and their ids with them. `resend` picks a new
[id horizon](../expiring-ids.md), so the leader stored those two again, while 2 and 3 were duplicates. This needs more than the story's
retention to pass between an event's first attempt and its `resend`.

**Why it stayed open in 0.4.0.** Neither the client nor the leader can tell an event that was stored and has expired from one that never arrived.
`resend` must skip the first and store the second. The first three changes were judged by reading, and the last one was tried:

| Change | Obstacle |
|---|---|
| `resend` keeps the first attempt's id horizon | The leader then refuses, for good, events that never arrived too, and an ordered writer fails all later ones with them. After any outage longer than the retention, the documented retry would store nothing. `test_later_events_fail_with_one_whose_id_horizon_has_expired` requires that it does |
| The stopped writer awaits its replies | 2 and 3 are acknowledged, but 0 and 1 still fail and are stored after them |
| Ids outlive their events | It breaks the promise that an expired event's id is free, and a later `resend` still exceeds any bound |
| `resend` first looks the ids up, and skips the events before a stored one of their run | It loses events; see below |

**The failed attempt.** A prototype around Python's `resend` did that lookup, and the test below then passed on a real cluster. A second run differed in one step:
event 0 had never arrived, while another call had stored the id of event 1. `flush` succeeded, and the story had only event 1. A lost event is worse than this bug.

**Why no lookup can work.** After the expiry, both runs leave the same failed events in the client and the same ids in the cluster, so `resend` has to treat them alike:

| Treatment of event 0 | If it was stored and has expired | If it never arrived |
|---|---|---|
| Store it | This bug | Right |
| Skip it | Right | A confirmed event is lost |
| `OUTCOME_UNKNOWN` | The documented handler resends it alone, which stores it after event 1 | The same, and right |
| Another error | "Refused means absent" is false, since a follower has seen it | The documented handler ends with an exception |

Generated ids do not separate the runs: the lost reply may have refused event 0, for example by a quota. If all stored events have expired, there is not even a later one to find.
The story never holds the id twice, because the first event has expired.

**Fix.** The last row of that table: the event fails with `EXPIRED`, whose message says that an earlier attempt may have stored it. The obstacle to the
first change went away once the leader decides [for each event](../retry-horizons.md): only events with an unanswered attempt have a horizon, and the later ones continue.

**Tests.** `test_resend_stores_no_event_again_after_a_later_one` in tests/integration/python/test_resend.py, `ResentIdTest`, and the simulation's resends.
`test_later_events_fail_with_one_whose_id_horizon_has_expired` now expects `EXPIRED` for its first event, which it used to store.
