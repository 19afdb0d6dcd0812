# Metadata of a long history, and slow coordinators

## Listings and mirrors

**Problem.** On fe43a34, a cluster that had ever created 200,000 stories did not start, and at 100,000 a 5 s pause of etcd
blocked story creation for 103 s. A story has three keys. Every mirror listed all keys at its start, after every broken
watch and every five minutes, and a coordinator serves nothing that its mirror lacks.

etcd counts the whole requested range, whatever the limit (etcd issues 11057 and 16510). On etcd 3.4, a page of 1,000 keys
took about 20 ms from a range of 11,800 keys, and 100 ms from one of 190,000.

| Change | Gain by itself |
|---|---|
| A page requests only the common prefix of the previous one | For 200,000 keys, a simulated member visits under 4 M keys instead of 20.1 M |
| A page that times out is retried | A 4 s pause no longer fails the listing |
| A broken watch resumes, unless its revision is compacted | No listing after a pause. After 5 s, the next story was created in 0.23 s |
| Snapshots come from a copy in memory | No periodic listing. With that copy and its story cache, a coordinator had 330 MB |
| A mirror starts from its own objects | See the next table |

These are the times of `storylog local start` with one etcd 3.4 member, three coordinators, six keepers and two mergers, on
32 cores with a load average of 23-31 from other work. etcd's own start took 8-12 s of each.

| Version | Stories, keys | Start |
|---|---|---|
| Linear listing; every mirror lists; a failed page restarts its listing | 190,179, 570,337 | Not ready after 60 s; 36.8 s |
| Final | 195,804, 587,085 | 18.4 s, 15.4 s, 16.7 s |
| Final, without the coordinators' mirrors | The same | 26.8 s |

The guess that a linear listing would suffice was wrong. The JSON gateway needs 20 microseconds a key, and four mirrors
listed at once. A start without usable mirrors still does so: after `recover`, or after an upgrade from 0.1.0.

Two options were not built. Pages that grow with the key count are linear too, but would reach the request timeout. Computing
each snapshot from the destination's objects saves the memory, but cannot replace an object that the destination has lost.

The run stopped short of 200,000 stories for another reason. A partition's shard table holds about 62,500 shards, and
coordinators kept placing new stories on the three full partitions after three keepers were added. That is not fixed.

## etcd logins

A login timed out after 3 s and was hedged after 1 s, but etcd finishes a password check whose client has left. With 60
clients on a simulated one-core member, that gave 1,800 checks in a minute. With a timeout of 60 s and a hedge after 10 s it
gives 60.

A simple token ends in a Raft index, for which a member waits (etcd issue 11377), so a new etcd never rejects an old token.
Discarding the token at every timeout would make all nodes log in after each short pause of etcd. It is discarded only after
10 s without a success, and `recover` waits 20 s instead of 6 s if `etcd.user` is set.

## Cluster time after a recovery

Keepers close ranges while etcd is lost, but the saved time stops. With wall clocks behind, the recovered cluster started from
that time, inside closed ranges. Every node now records its confirmed time every 3 s, and the recovery takes the highest.
Recording it only on coordinators would miss the likely case that etcd and the coordinator are lost together.

## Hedged lookups

Only lookups are hedged: the slower attempt of an administrative change could undo the caller's next change. A call has at
most two pending attempts. In the simulator, a lookup with one of two coordinators paused succeeds within 30 ms, and the next
within 10 ms. Before, it waited for the attempt's timeout of 1 s.
