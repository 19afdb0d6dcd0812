# Fuzzing and sanitizers

Simulation checks the protocol in one thread, on well-formed messages. It cannot see memory errors that change no
answer, data races, or what a parser does with bytes that no encoder wrote.

## Getting past checksums

A mutated frame, WAL record or segment fails its checksum, so a plain fuzzer never reaches the parser behind it. A build flag
that skips the comparison was rejected: it puts test code into the product, and needs a build that cannot run the
corruption tests. Each target recomputes the checksums instead, and the block target also compresses its input. So one clang
build at -O1 serves ASan, UBSan and libFuzzer. Every seed must be accepted by its parser, which shows when a format change has
left a target outside the checksum.

One field stays trusted: the reader allocates the `record_bytes` that a segment index with a valid checksum declares, so the
target bounds that field.

## Bugs found

| Found by | Bug | Regression test |
|---|---|---|
| `text_value_fuzzer` | `parse_duration` read past its `string_view`: libstdc++ 12's `from_chars` for `long double` calls `strlen` | `ParsesDurationWithoutNullTerminator`, with ASan |
| `cursor_fuzzer` | A cursor with a valid checksum and the largest timestamp overflowed in `get_story_position` | `RejectsCursorWithImpossibleTimestamp` |
| TSan, on real clusters with restarts | WAL recovery set a file's size on the writer thread while a load report summed the sizes | `test_published_ids.py` and `test_tiers.py` with TSan, in `make soak`; the race needs a load poll during recovery, so no test forces it |

Client requests with extreme field values (`arbitrary_request_test.cc`) found nothing in five seeds.
After the fixes, 20 s per target (151,000 to 1,173,000 inputs) found nothing more; no longer run has been made.

## Cost

CPU seconds, user plus system, measured on 32 cores with a load average of 45 to 105, which inflates them.

| Step | CPU seconds | Basis |
|---|---|---|
| clang-tidy | about 3,900 | 200 s for every twentieth of 394 files |
| ASan build | over 2,340 | Two incremental builds that compiled most files |
| TSan build | 1,185 | The program and one test, from scratch |
| 706 C++ tests with ASan | 650 | |
| 8 simulation seeds with ASan | 68 | |
| Quick fuzzing | 35 | 11 of 15 targets ran to the end |

Compilation and clang-tidy dominate. So TSan builds only what has threads, and ASan runs all
C++ tests but only 8 simulation seeds.
