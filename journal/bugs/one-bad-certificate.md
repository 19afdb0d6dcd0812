# One endpoint's bad certificate failed some connects

**Found** as a lead, and reproduced with a local cluster whose endpoint list had a host name that its certificate lacks.

**Symptom.** `connect` failed with `UNAUTHENTICATED` whenever it began at that endpoint, although a healthy coordinator was listed too.

**Cause.** A failed handshake is `UNAUTHENTICATED` until the client has completed one, and that code ended a call to the coordinators.

**Fix.** The call tries each coordinator first. It reports the last such refusal once all have failed, or at its timeout.

**Cost.** A wrong token or CA file takes one attempt per coordinator, and up to 1 s more for each that is paused.

**Tests.** `test_client_skips_a_listed_endpoint_with_a_bad_certificate`, and for the other direction
`test_client_reports_a_bad_certificate_although_another_endpoint_is_down`.

**Untried.** If the healthy coordinators are unreachable or overloaded at that moment, the call still ends as `UNAUTHENTICATED`.
