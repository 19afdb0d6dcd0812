# The pace of the scrub

**Problem.** Each merger read the archive at 8 MiB/s whenever a pass was due, and a large archive's pass never ends before the next is due.
For 26 mergers that is over 500 TB a month, whatever `tiers.scrub_interval` says. The costs in the table are computed.

| Option | Result |
|---|---|
| A fixed default of 30 or 90 days | The cost is the archive's size for each interval. At 200 TB a month, it exceeds the old one after 3 or 8 months |
| A fixed default of a year | Affordable, but a small archive would keep a lost object unnoticed for months, where it took an hour |
| A second setting for the rate | The two can contradict each other |
| 128 KiB/s, or faster if the pass would exceed the interval, which is a year by default | Chosen. A share of up to 450 MiB is still read hourly, and a large archive costs a twelfth of its size a month |

The catalog does not have the size of a manifest's segments. A pass therefore divides its time between stories, manifests and segments by
estimated sizes. A wrong estimate makes the pace uneven, but does not change the duration.

A directory archive also compared each upload with the page cache just after writing it. That second read proved nothing that the read after
the grace period does not, and is gone.

Afterwards, with default settings and a proxy in front of MinIO, two mergers uploaded 42.19 MB of segments and summaries, and read 42.20 MB in
four minutes. That run had no pass over the new data. The earlier figure of 2.1 bytes for each one was not measured again, so its cause is inferred.
