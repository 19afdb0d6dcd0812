# Logs of other tools

A user's review of 0.4.0 found that OpenTelemetry's exporter got 404, and that syslog-ng stored nothing without a custom template.
[The manual](../docs/user/log-tools.md) describes what was built.

## The id of an OTLP record

OTLP has no request id, and its exporters retry on their own. `log.record.uid` is optional, and the Python SDK does not set it.

| Id of a record without a uid | A retried request | The record again in another batch | Equal records |
|---|---|---|---|
| Generated | Stored twice | Stored twice | All stored |
| Hash of the record | Once | Once | Merged |
| That hash, and a count within the request | Once | Once | Merged if a batch ends between them |
| **Hash of the request, and the index** | Once | Stored twice | Merged only if their whole requests are equal |

The third looked best at first, since records have times in nanoseconds. But nothing obliges a sender to fill those digits, or to read its
clock for each record, and then a batch boundary silently loses a line. The specification's retry is the same request again, so the fourth
covers it, and loses only what no server could tell from a retry. For that case the response has a warning, if the record's times are whole milliseconds.
0.6.0 [stores such a request again](bugs/otlp-drops-records.md) if its times are whole seconds, and warns in every other case.

The hash is of the uncompressed body, because Python's exporter compresses each attempt anew, with the time in the gzip header.
It stands in braces, so a request's records select one shard. The cost is that no record is appended before the whole body has arrived.

The payload omits the observed time. With it, a record that a collector reads twice under one uid would be `OPERATION_ID_CONFLICT`.

## Statuses

Python's exporter 1.40 retries only 408 and 5xx, and ignores `partial_success`. So overload is 503 and not 429, and a request whose records were all
rejected gets an error status, which the exporter logs. Its 10 s include its retries, so the server gives up after 5 s.

An append answers 207 if some lines failed, and a shipper takes any 2xx for success. A line that had timed out beside a stored one would
then be lost. With `format=raw`, such a request gets 504 instead.

## Decoding

libprotobuf would decode both encodings. But it needs the `.proto` files and a static library in the portable build, its JSON mapping reads OTLP's hexadecimal
ids as base64, and one bad record fails the whole message. protozero was already a dependency.

JSON is converted to Protocol Buffers by a table and Boost.JSON's event parser, so one decoder makes all payloads, and no document tree is built.
A body over 256 KiB is converted and split on a worker thread. Payloads are made in steps while the writer has capacity, because each repeats its
resource, and so they can be far larger than the body. Sixteen concurrent exports of 50 MB each took the coordinator to 637 MB. Three got
one 503, and each story had exactly its 50,001 events.

That expansion had no limit at first. A gzip body of 1,335 bytes, with a resource of 1 MB and 100,000 empty records without a story, took 5.3 s to be refused, and
delayed other requests by 0.3 s. With a story, it would have appended 100 GB. Checking the story before the copy would only have covered the first case, so a request is now
refused above 1 GiB of records with their resources and scopes. A rejected record also counts with those towards a step.

## Plain lines

| Question | Choice | Reason |
|---|---|---|
| A line that is not JSON | An error | A truncated line would otherwise be stored, and skipped silently by every summary |
| A body that starts with `[{` | One payload | A file of chat transcripts starts like that. The first line would have become several events |
| Unix seconds as the time | Accepted, although other interfaces refuse them | The user cannot change what another tool writes, and the magnitude gives the unit |

Fuzzing found that a member with an empty name escaped normalization: the scanner's lenient name was empty by default.

## Speed

Decoding a line of 330 bytes took 0.4 us without fields, 1.0 us with two ids, and 2.7 us with an RFC 3339 time too, which `std::regex` parsed.
With a direct parser, the last case takes 1.2 us. Both parsers gave the same results and messages for two million mutated times.

The manual has the [times of whole requests](../docs/user/log-tools.md#speed). They come from a machine with a load of 45 to 85 on 32 cores, so only the
CPU times are reliable. A coordinator has one thread for appends, which at 3 to 8 us a record limits it to about 130,000 to 300,000 records a second.
