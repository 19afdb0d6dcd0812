# Remaining cases of the redesigns of 0.5.0

The authors and a reviewer of the redesigns found these by reading their code. Unless a row says otherwise, none has been reproduced. None has a test.

| Case | Cause | Lead |
|---|---|---|
| Mixed ids slow a spool on a split story. 300 events took 1.1 s instead of 0.07 s | `SpoolBuffer` and `LogSender` use different writer ids | Give them one |

## Suspicions

Independent testers noted these, and did not confirm them.

- `CatchUp::handle_reply`: a candidate's catch-up waits for the shared `next_catch_up_time`, so other partitions' pauses of up to 100 ms each can delay a failover.
- Deletions from a full archive can stall if the free space exceeds the probe's 4 MiB but is smaller than a snapshot of the metadata.
