# Pages of the manual contradicted each other

**Found by** the reader who listed the promises of 0.5.0. A change had updated one page, and left another. There is no test; each pair was read again.

| Pages | Now |
|---|---|
| A zone's loss stops stories "for under a second", but took longer | The promise stands. The delay at full size is a known issue |
| An OTLP resend stores nothing twice "however late", but a retention drops ids | The page links to the promise, which was always limited to retained events. **This narrows one sentence.** Keeping ids beyond the retention would undo what the user set it for |
| Appends continue without etcd, but a retry could fail | The promise stands, and the bug is fixed |
| Nobody wins a finished claim, but a retention frees it | The promise stands. It is a [known issue](claims-end-with-their-evidence.md) |
| A fenced writer's events precede the next take, but a shorter retention or an accepted loss lifted the fence | The promise stands, and the [bug](shorter-retention-ends-lease.md) is fixed |
| Other statuses mean that nothing was stored, but `format=raw` gave 429 after stored lines | Such a request gets 504. OTLP's statuses are that protocol's, and have their own table |
| A failed append added nothing, but `EXPIRED` can follow a stored attempt | Both hold. The table of errors names the earlier attempt |
| Archiving lags by 7 minutes, but by more with many stories or after a restart | The operator's page has both additions |
| An upgrade's target is 300 ms, and an erasure takes 5 minutes, with exceptions | The misses are known issues. The administration page still names the erasure's exceptions |
| `story describe` needs etcd on one page only | Both say so |
| Completion callbacks never run inside their call, but answers from caches do | The architecture page states the exception. Not every function was checked for its comment |
