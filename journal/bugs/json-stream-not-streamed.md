# A chunked `application/json` stream was not streamed

**Found by** an independent tester of the connectors, on 0.3.0.

**Symptom.** Nothing of a chunked stream of JSON Lines with that content type was stored after 10 s. At the idle timeout, its events were
dropped without a response.

**Cause.** That type lets one event span lines, so the body was held until its end or 6 MiB, whatever it contained.

**Fix.** Each second, `BodyText` checks whether the text can still be the start of one object. If not, it is split into events.

**Tests.** `test_stream_of_type_json_is_answered_before_its_end`, and `test_slow_single_event_may_span_lines` for the other case.
