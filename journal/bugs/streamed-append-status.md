# The status of a streamed append claimed more than was stored

**Found by** an independent tester of the connectors, on 0.3.0.

**Symptoms.** A chunked body that lasted over a second got 207, "some are stored", although all its events were refused. Over HTTP/1.0,
a failure after status 200 looked like a success: `curl --fail` exited with 0.

**Causes.** `AppendResponse` started its stream with 207 at any failure, without a stored event. It signalled a late failure by omitting
the final chunk, which HTTP/1.0 does not have.

**Fix.** A stream starts only once an event is stored. If a body has had only failures for `timeout`, it starts with 504, "none is known
to be stored", so that an endless stream still gets its errors. An aborted HTTP/1.0 response ends with a TCP reset.

**Cost.** A stream whose first events fail gets those errors later. The reset comes 5 s after the last result, since it discards unsent bytes.

**Tests.** `test_stream_without_a_stored_event_has_no_success_status` and `test_failure_after_status_200_resets_an_http_1_0_connection`.
