# One version and one gate for rolling upgrades

## Problem

Every release up to 0.4.0 needed a stop of all nodes and jobs, although the encoding skips unknown fields. Four things prevented mixed releases:

1. A frame needed exactly the receiver's version, and any other was `UNAUTHENTICATED`.
2. The first new node raised the data version, so no old node could restart.
3. An old node drops unknown fields. It would erase them in `update_record` and in snapshots, and ignore a request's condition.
4. An unknown method was retried until its timeout, and an unknown log section ended the keeper.

The [design](../docs/internals/upgrades.md) gates writers by one number. The options below were weighed by reading the code; none was measured.

## Where a writer gets the version

| Option | Verdict |
|---|---|
| A global or thread-local variable that the serializer reads | No call changes. But the simulator runs all processes on one thread, a client may use two clusters, and a refusal could only abort |
| A parameter of every `serialize` | About 40 calls would handle an error that cannot occur |
| **A parameter that only gated structs need** | Chosen. The highest gate of a struct is a compile-time constant, so the forms without a version do not compile for a gated one. Requests, replies and `update_record` pass it always |

The first plan was to abort when a writer exceeds the version. That is wrong: after finalization, a node that has not adopted the version can receive
gated content from one that has, and must pass it on. The gate therefore returns `UNAVAILABLE`. Only a leader aborts, because its log's version is exact.

Omitting a gated field instead of refusing it would turn a conditional request into an unconditional one.

## What a frame's version means

If a frame had its sender's version, a new client could not talk to an unfinalized cluster. That includes `storylog status` and `storylog upgrade finalize`
of the new package, which the operator needs during the upgrade. So a frame has the version that its *request* needs, and a client announces what it can
read once per connection. A client of version 6 announces nothing, so this release sends no additional frame.

A request that is too new fails alone. A client that is too old gets an error for the whole connection. An error for each call would reach a client of 0.4.0 as an
unknown, final code, and its spool would give up the events. As an error of the connection, it is an unknown outcome there, and the events stay.

## How nodes learn the version

The guard of every etcd request compares the value of `cluster`, so raising the version in that record would fail all requests of all nodes.

| Option | Verdict |
|---|---|
| A separate key, which nodes poll or watch | A read could return gated content before the node knows the version |
| Fail, read the record, and let the caller retry | Each finalization would fail the requests in flight, such as story creations |
| **The guard reads the record on a mismatch, adopts it, and repeats the request** | Chosen. It needs no polling, and the version is as recent as any read |

Finalization does not have the registrations as conditions, because a transaction has at most 125 and cannot cover new keys. An old node that registers
between the listing and the write exits at its next request, and refuses gated frames, records and log entries until then.

## Stored formats

`kDataVersion` stays at 4, and only excludes 0.4.0. Had the record's format byte followed the cluster version, an old release could not decode it, and
several callers treat an undecodable `ClusterRecord` as an absent one. Other records with gated content do carry that byte, so they are refused, not misread.
