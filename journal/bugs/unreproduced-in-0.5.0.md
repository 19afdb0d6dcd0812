# Suspicions about 0.5.0

Independent testers noted these, and did not confirm them.

- A dataclass that subclasses `dict` and has unusual keys is encoded by its items. 0.4.0 wrote its fields.
- `CatchUp::handle_reply`: a candidate's catch-up waits for the shared `next_catch_up_time`, so other partitions' pauses of up to 100 ms each can delay a failover.
- Deletions from a full archive can stall if the free space exceeds the probe's 4 MiB but is smaller than a snapshot of the metadata.
- Directly after `accept-loss`, one repeated summary was complete with the rows from before the loss, while a replay gave `DATA_LOSS`. A merger's outdated record is the suspect.
- An OTLP record's `log.record.uid` with invalid UTF-8 may equal another one after its replacement by U+FFFD. Plain JSON Lines refuse such an id.
