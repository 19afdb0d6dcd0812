# Checking etcd and the archive

## Problem

On fe43a34, "healthy" and "verified" rested on less than they claimed. Each row was reproduced on real processes.

| Fault | Result |
|---|---|
| One of three etcd members is killed, paused or removed | Healthy |
| The archive refuses or delays every get, listing, put or deletion (8 combinations) | Healthy |
| Reads under `segments/` get status 403 | No problem within 60 s, with a scrub every second |
| `metadata/` is deleted, or `segments/` and `summaries/` | `archive verify` exits with 0 |
| A block of a new object is zeroed below the page cache | Both mergers delete their copies |

## etcd

A coordinator sends each endpoint a linearizable read and then a member list request. The reply's header names the member,
so two addresses of one member count once. These options were rejected without being built:

- `GET /health` needs no token, but does not say which member answered.
- The members' advertised URLs would cover members that `etcd.endpoints` omits. They default to `localhost`, and the
  node would send its password to addresses that nobody configured.
- The store's client fails over by design, and simple tokens expire on each member separately. One client per endpoint
  needs no new retry or login code, and costs a login per coordinator and member.

Two voting members are a problem, because that is the state between `member remove` and `member add`. One member is not:
it is the default of a local cluster, and `recover` rebuilds it.

## The archive

Reporting the errors of ordinary requests is not enough. An idle merger sends none, a hung one has no error, and a deletion
may not be due for days. So each status makes each merger send all four kinds to each location. Through the partitioned
store, with its marker checks, they would take ten round trips and reach only some locations. They run instead as two
concurrent pairs per location: read the marker and put, and list and delete the previous check's object. The marker comes
first so that nothing is written into an empty mount point.

A cached result would tolerate a slower archive, but would not be newer than the request. The price is that an archive
that needs over 300 ms per request is never healthy, although it works.

`GET /v1/status` on a local cluster with three etcd members and a directory archive, 200 requests per run, alternating, on
an overloaded machine. Every answer was healthy.

| | Median, ms | Maximum, ms |
|---|---|---|
| fe43a34 | 6.3, 6.2, 7.6 | 18, 16, 26 |
| With both checks | 10.4, 10.0, 10.1 | 25, 30, 20 |

## One definition of a lost file

Without the original object, the grace check and recovery examined only the first rewritten object, `archive verify`
accepted any intact one, and readers and the scrubber took the first with an intact table. The readers' rule is the one
that decides what a user gets, so all now call it.

`archive verify` missed the loss of all segments and summaries because the archived catalog lags by up to 30 s, and named
none of them. It now refuses to call such an archive intact. A single object that is lost with its summary before the
archived catalog names it, and that no later object follows, still looks like one that was never written.

## The page cache

Whole-object verification evicts the file's pages first. Evicting on every read would need no new method, but would make
each id lookup read the disk. Evicting once after the put fails if a reader caches the object during the grace period.
