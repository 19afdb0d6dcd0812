# Matrices, unparsable MCP requests, generations and spool leftovers

**Found by** independent testers of the clients.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| A `numpy.matrix` of times or records raised `RecursionError` | Its rows are matrices, so the conversion never reached an element | It is converted to an array first | `test_labels_are_stored` |
| MCP gave no reply to 3,000 nested arrays or a 5,000-digit integer | The `json` module, which finds the id for the refusal, has limits too | It gets only the outermost level, and skips long integers | `test_answers_calls_that_the_parser_of_the_library_refuses` |
| `generation=-1` raised the binding's `TypeError` | No range check | `INVALID_ARGUMENT` in both Python clients, and so in MCP | `test_generation_out_of_range_is_an_invalid_argument` |
| A killed writer's `*.new` header stayed in the spool | Nothing listed it | `spool flush` removes it unless it is locked. A writer whose file is removed just before it locks it creates another | `test_flush_removes_only_the_unrenamed_headers_of_ended_writers` |

`spool flush` still exits with 1 if a power loss has removed a new spool directory. It cannot tell that from a wrong path or a missing
mount, for which 0 would claim that all events are stored. The manual now says so, and `test_flush_of_a_missing_directory_fails` checks it.

**Untried.** No test reaches the writer's retry. The sync of the directory's parent [came later](spool-ancestors-not-synced.md).
