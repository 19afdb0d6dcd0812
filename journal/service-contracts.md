# Checking the etcd and S3 code against the services' documentation

Tests against a real etcd and MinIO show only what those servers do when healthy and small. So the two clients and
their callers were read against what the services document.

## etcd 3.4

Read whole: `learning/api_guarantees.md` and `op-guide/maintenance.md` (etcd-io/website, v3.4),
<https://etcd.io/docs/v3.4/dev-guide/limit/>, and `etcdserver/api/v3rpc/rpctypes/error.go`. Read in excerpts:
etcd-io/etcd#7826, #11327, #13100 and #14997.

| Documented behavior | Our code | Result |
|---|---|---|
| 128 operations per transaction | The catalog and the partition balancer cut batches at `Transaction::kMaxOperationCount` | Matches |
| 1.5 MiB per request | A catalog batch ends at 256 KiB, and a record has at most 4,096 extents | Matches |
| Reading a compacted revision fails with status 11 | All pages of a listing use the first page's revision; the error fails the whole listing | Matches |
| Watches are ordered and never split a revision, but only within the retained history | Any end of a watch starts a new listing | Matches |
| Watches are not linearizable and may lag without bound | Writes are conditional on the revision that was read | Matches |
| A request that times out may have committed | Callers read the key again. The saved cluster time is written unconditionally, and is only a lower bound | Matches |
| Status 8 means either an exceeded quota or `too many requests` | Neither was retried, so one overloaded member failed a request that another could serve | **Fixed**: `OverloadIsRetryableButExceededQuotaIsNot` |
| The space alarm refuses writes until an operator disarms it | Merging, placement and failover retried without logging the cause | **Fixed**: `SpaceAlarmIsLoggedAndLeavesReadsAvailable` |
| Before #13100 (June 2021), the gateway refused replies above 4 MiB | Pages have 1,000 keys, and catalog records are never listed | Tested with 3.4.23 only |

## Amazon S3

Read in excerpts: <https://docs.aws.amazon.com/AmazonS3/latest/userguide/ErrorBestPractices.html> and
<https://docs.aws.amazon.com/AmazonS3/latest/API/API_ListObjectsV2.html>. The text of `OperationAborted` and the size limit of a
PUT were read only as quoted by SDKs and other projects. Nothing was run against Amazon S3 itself.

| Documented behavior | Our code | Result |
|---|---|---|
| A 200 reply can hold invalid XML | Success needs the expected body or headers; anything else is retried | Matches |
| A listing has up to 1,000 keys per page | It follows `IsTruncated` and the token, whatever the page's size | Matches |
| Keys are listed in ascending order | Deleting id runs relies on it. Directory buckets, which differ, refuse our path-style requests | Matches |
| Retry `InternalError`; reduce the rate on `SlowDown` | Three attempts, 100 ms and 400 ms apart, without jitter | Matches |
| A failed PUT may have taken effect | Objects are immutable, and a key is never reused for other bytes | Matches |
| 5 GB per PUT | Archiving collects batches of 64 MiB | Matches |
| 409 `OperationAborted` asks for a retry | It was final, although our own timed-out attempt can be the conflicting one | **Fixed**: `RetriesConflictWithConcurrentOperation` |

The reading also found two faults in the handling of a proxy's error page: the XML parser recursed once per unclosed
tag, and a `Date` after 2262 overflowed the clock offset (`SurvivesErrorPageOfUnclosedTagsWithDistantDate`). The new depth
limit counts tags without parsing comments, so it protects against accidents, not against a hostile endpoint.
