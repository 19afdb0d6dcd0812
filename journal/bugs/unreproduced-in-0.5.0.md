# Remaining cases of the redesigns of 0.5.0

The authors and a reviewer of the redesigns found these by reading their code. Unless a row says otherwise, none has been reproduced. None has a test.

| Case | Cause | Lead |
|---|---|---|
| 429 files lacked a second copy 120 s after a zone's wipe. Seen once, at a load average above 400 | Probably a backlog in `maintenance_policy.cc` behind etcd's timeouts. A starved repetition recovered in 46 s | Repeat the campaign's seed 7004 with zones, and trace the repairs |
| Mixed ids slow a spool on a split story. 300 events took 1.1 s instead of 0.07 s | `SpoolBuffer` and `LogSender` use different writer ids | Give them one |

## Suspicions

Independent testers noted these, and did not confirm them.

- A dataclass that subclasses `dict` and has unusual keys is encoded by its items. 0.4.0 wrote its fields.
