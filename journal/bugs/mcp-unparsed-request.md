# The MCP server never answered a call with half of a surrogate pair

- **Found by** an independent tester of the connectors.
- **Symptom.** The call had no reply after 25 s. Later calls worked.
- **Cause.** The MCP library drops a line that its parser refuses.
- **Fix.** The server replaces unpaired surrogates by U+FFFD before the library reads the line. Any other request with an id that
  the parser refuses, such as one that is nested too deeply, gets a JSON-RPC error.
- **Cost.** Each request is parsed twice.
- **Test.** `test_answers_calls_that_the_parser_of_the_library_refuses`.
