# Portable packages and everyday payloads

## Packages

**Problem.** The one wheel needed Python 3.11 and glibc 2.36, so it did not load on Ubuntu 22.04.

| Option | Result |
|---|---|
| Define `arc4random` in the module | Not built: other symbols would still need glibc 2.34 |
| One wheel for the stable ABI | Not built: pybind11 does not support that ABI, and nanobind does only from Python 3.12 |
| All libraries from conda-forge | It has no protozero, and its other versions are not the tested ones |
| **conda-forge's GCC 12 and glibc 2.28, with Debian's header-only and static libraries** | Chosen. The source needed one change, for `posix_spawn_file_actions_addclosefrom_np` |

Debian's `libgcc_s` needs glibc 2.35, so the toolchain's library directory must precede Debian's.

## NaN

**Problem.** Python stored the token `NaN`, which JavaScript and Polars cannot parse, and which the other interfaces refused.

`null` loses the value. The string `"NaN"` is what Protocol Buffers' JSON form uses, and every language converts it back, but a
Python program could no longer tell a NaN from that text. A wrapper object changes a column's type. So the string is followed by a
tab, which parsers ignore and `event.json()` recognizes. Spelling it `"\u004eaN"` would do the same, but people and `grep` cannot read it.

## Exports

DuckDB casts a binary column to text with escapes, so `payload->>'score'` was NULL. A second column for JSON would have left that
wrong answer in place, so `payload` itself is text. A reader takes a directory's schema from its first file, so `write_backup` converts
older files.

## Measurements

These used events of 1 KB on a busy machine.

| Case | Result |
|---|---|
| HTTP, 50,000 events, three runs each with and without gzip | JSON Lines 0.19-0.30 s. An array took 0.54-0.61 s while it was copied byte by byte, and takes 0.22-0.35 s |
| Python's CPU time to encode a payload | 14 µs; 19 µs with a path, 20 µs with a NaN, 53 µs with a path as a key |
| A short log record | 24 µs of CPU time |
| `read_table` of 150,000 events | 0.46 s |

Prometheus 2.34 answered every query of the dashboard from a running cluster. The dashboard was not opened in Grafana.
