# The fault campaign stalled HTTP reads for longer than the server allows (K62)

**Found by** seed 12009 of the [fault campaign](../release-check-0.5.0.md#after-the-last-fix), in which a resumed replay ended with `IncompleteRead`.

**Cause.** The test was wrong. `overload_http_port` stalls its reads until the load has progressed twice, for up to 240 s, and then requires complete replies. The server closes a connection after
the documented `http.idle_timeout` of 60 s. On four cores, the seed failed again after a stall of about 100 s, and after the same 3.9 MB.

**Fix.** The campaign's clusters have an idle timeout of 10 minutes. Its faults, limits and assertions are unchanged, and no timeout frees a connection for the requests that must succeed meanwhile.

**Result.** The seed then passed, with a fault that lasted 174 s. Why that fault takes so long on saturated cores was not traced.
