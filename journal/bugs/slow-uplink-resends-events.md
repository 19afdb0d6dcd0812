# A slow or long link made a writer resend its events until they timed out

**Found by** an independent tester of slow links, on 0.4.0.

| Link and load | Before | After |
|---|---|---|
| 16 writers with one event of 1 MiB each, sharing 20 Mbit/s | All failed after 35 s, and sent 84 MiB | 7.1 s, 17 MiB |
| One such writer at 2 Mbit/s | Failed after 35 s, and sent 8 MiB | 4.3 s, 1 MiB |
| 5,000 events of 1 KB, round trip of 300 ms | 440 failed after 35 s | 5.6 s; an HTTP upload takes 5.1 s |
| The same at 600 ms | 4,543 failed after 35 s | 8.4 s; HTTP takes 10.1 s |

Each is one run on a busy machine. The three changes below were measured only together.

**Causes.** The probe of a silent leader waits behind the requests on its connection. Its timeout made the writer resend everything, with a congestion window of 4 KiB.
After 2 s without a received byte, the channel closed the connection too. And the window took every request that needed a second round trip of 300 ms for queueing, and shrank.

**Fix.** A probe's timeout and the channel's silence count only if no pending upload has advanced meanwhile, which the socket's count of unacknowledged bytes shows. A paused leader's host
acknowledges at once or not at all, so it is noticed as before. The window tolerates a delay of two round trips, if that exceeds 100 ms.

**Replaced.** The writer's own check gave way to [one rule for all calls](../slow-links.md).

**Tests.** `test_an_event_whose_upload_takes_seconds_is_sent_once` and `CongestionWindowTest`.
