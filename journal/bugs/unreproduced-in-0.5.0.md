# Suspicions about 0.5.0

Independent testers noted these, and did not confirm them.

- Deletions from a full archive can stall if the free space exceeds the probe's 4 MiB but is smaller than a snapshot of the metadata.
