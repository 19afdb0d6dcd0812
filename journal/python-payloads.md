# Encoding Python payloads natively

**Problem.** A Python writer appended 45,000 dicts of 1 KB a second, and 440,000 byte strings. The `json` module took most of the difference. The bytes must not change, because a retry
after an upgrade would then be a conflict.

| Option | Result |
|---|---|
| orjson or msgspec | Not tried. Each is a dependency with its own forms of floats, NaN and large integers |
| A native path for plain values, and the `json` module for the others | One numpy scalar would lose the gain, and two encoders would have to agree |
| One native encoder, which calls Python for each value that is not of a JSON type | Chosen. It also replaces the second pass for unusual keys, and the search for repeated keys in the output |

100,000 random values, with unusual keys, subclasses, surrogates, cycles and unknown types, gave the same bytes or the same error message with both encoders.
`test_payloads_have_the_bytes_that_the_json_module_writes` keeps the comparison for the plain types.

## Measurements

`bench/python_throughput.py --event-count 200000` on an idle 32-core machine, alternating: 44, 45 and 45 thousand dicts a second with 0.4.0, and 166, 156 and 169 at 8be501b3, which
includes the [delayed hand-over](writer-queue.md#speed). **That misses the goal of 200,000.** The calling thread is the limit. It spends about 1.4 µs in the call itself, and the rest in the encoder,
of which the dict's 21 floats take a quarter.

Afterwards, the encoder got its own buffer for short pieces, and skips the escaping of strings that need none. On a busy machine, encoding alone fell from 4.0 µs to 2.0 and 2.6, but the
whole append showed no gain above the noise. It was not measured on an idle machine.

| Later change | Measure | Before | After |
|---|---|---|---|
| Scalars are encoded inline, without the stack frame of the containers' code | Thousand dicts a second on an idle machine, two runs | 174, 164 | 180, 193 |
| A string is checked and copied in one pass of 8-byte words, and a dict skips two `isinstance` calls | µs to encode on a busy machine, the best of 400 rounds, four runs | 2.65-2.78 | 2.30-2.41 |

With both, two runs on an idle machine gave 189,000 and 192,000. **The first change's `[[gnu::flatten]]` was then removed:** with it, the packages' g++ 12.4 compiled the file for over six minutes.
Without it, the one undisturbed run gave 206,000, so the attribute's gain was probably noise.

Of the calling thread's time, the 21 floats now take about a fifth, walking the dicts and lists a quarter, and `malloc` and `free` a tenth. Walking a dict without first copying its
items would be faster, but a converter or another thread may change it meanwhile.
