# `append --file` dropped a last byte, and the lines after an array

**Found by** an independent tester of the connectors, on 0.3.0.

**Symptoms.** The one-byte input `{` gave no result and status 0. After a first line `[]`, one error replaced all the valid lines.

**Causes.** `TextTranscoder` holds a byte while it looks for a byte order mark or the rest of a UTF-16 unit, and nothing flushed it.
`EventSplitter` ignored everything after the end of an array. HTTP bodies used the same two classes.

**Fix.** `TextTranscoder::finish_input` returns what is held, as invalid UTF-8 if it is part of a character, so its line gets an error.
The lines after an array are read as JSON Lines.

**Tests.** `TextTranscoderTest.DropsNoByteAtTheEndOfTheInput` and `EventSplitterTest.ReadsTheLinesAfterAnArray`.
`ReportsATruncatedArrayAndTrailingText` expected the following lines to be ignored. It now has its trailing text on the array's line.
