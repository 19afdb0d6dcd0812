# Suspicions about 0.5.0

Independent testers noted these, and did not confirm them.

- `CatchUp::handle_reply`: a candidate's catch-up waits for the shared `next_catch_up_time`, so other partitions' pauses of up to 100 ms each can delay a failover.
