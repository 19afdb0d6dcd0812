# Remaining cases of the redesigns of 0.5.0

The authors and a reviewer of the redesigns found these by reading their code. Unless a row says otherwise, none has been reproduced. None has a test.

| Case | Cause | Lead |
|---|---|---|
| Mixed ids slow a spool on a split story. 300 events took 1.1 s instead of 0.07 s | `SpoolBuffer` and `LogSender` use different writer ids | Give them one |

## Suspicions

Independent testers noted these, and did not confirm them.

- A dataclass that subclasses `dict` and has unusual keys is encoded by its items. 0.4.0 wrote its fields.
- `CatchUp::handle_reply`: a candidate's catch-up waits for the shared `next_catch_up_time`, so other partitions' pauses of up to 100 ms each can delay a failover.
- Directly after `accept-loss`, one repeated summary was complete with the rows from before the loss, while a replay gave `DATA_LOSS`. A merger's outdated record is the suspect.
- An OTLP record's `log.record.uid` with invalid UTF-8 may equal another one after its replacement by U+FFFD. Plain JSON Lines refuse such an id.
