# All attempts of an S3 request went to the address that answered 503 (T7)

**Found by** a tester. **Symptom.** If one of several addresses of an S3 host answered 503, requests failed although the others worked.

**Cause.** Only a failed transfer marked an address as failed. After an error status, the next attempt reused the open connection.

**Fix.** If the host has several addresses, a status of 429 or 5xx also moves the address to the end of the list, and closes the idle connections.

**Cost.** New connections after each such response. A host with one address is unaffected.

**Test.** `test_s3_request_uses_second_address_when_first_answers_503`.
