# `status` was never healthy if S3 took 330 ms per request

- **Found by** comparing S3's contract with the code.
- **Cause.** Each probe made two requests in a row, which had to fit 600 ms. That timeout follows from a client's first attempt at a status request.
- **Fix.** The four requests to a bucket run at once. A directory still checks its marker before the put, which must not write into an empty mount point.
- **Test.** `test_archive_that_takes_330_ms_per_request_is_healthy`.
