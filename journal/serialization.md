# Message encoding

**Problem.** About sixty messages and stored records carry identifiers, timestamps and durations that have distinct C++
types. The first plan was FlatBuffers.

| Option | Outcome |
|---|---|
| FlatBuffers | Not built. Every message would exist twice, as a schema and as a typed struct, with conversions between them, or the distinct types would be lost. Its zero-copy access gains nothing here, because events travel as an attachment that is never re-encoded. |
| MessagePack with Boost.PFR | Written first, and dropped: Debian's `libmsgpack-cxx-dev` depends on Boost 1.74, which conflicts with the Boost 1.81 that we need. |
| protozero with Boost.PFR | Chosen. A plain struct is its own schema, the bytes are the Protocol Buffers wire format, and the library is header-only, so the Python extension can embed it. |

The cost: a field's number is its position, so reordering the fields of a released struct silently changes a format.
