# The MCP server did not answer batches, fractional ids and invalid JSON

**Found by** a review of the promises. The last row was found by reading the library.

| Input | Cause | Now |
|---|---|---|
| A batch, which protocol 2025-03-26 allows | The library's parser refuses arrays, and an array has no id for a refusal | One array of responses |
| The id `3.0` | The library took the request for a notification | The library sees serial numbers, and the response gets the client's id |
| A carriage return between members | Python's universal newlines split the line | Only a line feed ends a line |
| Invalid JSON | No id | A parse error with the id `null` |
| A cancelled append | It got "Request cancelled", and was stored | `OUTCOME_UNKNOWN` |
| Calls that run when the input ends | The library cancels its handlers | The server answers them, and then exits |

The [earlier fix](mcp-unparsed-request.md) filtered lines before the library's transport. That cannot write an array or a null id, so the server now has its own transport.

**Tests.** `test_answers_every_request_once`, `test_finishes_running_calls_at_the_end_of_the_input` and `test_cancelled_append_has_an_unknown_outcome`.
