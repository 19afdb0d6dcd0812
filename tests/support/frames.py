"""Encodes the frames of docs/internals/wire-protocol.md."""

import ctypes
import io
import struct

HEADER_WITHOUT_CHECKSUM = struct.Struct("<4sBBHQIII")
HEADER_SIZE_BYTES = 32
VERSION = 6
REQUEST, REPLY, ERROR = 1, 2, 3
GET_TIME_METHOD = 1

xxh3 = ctypes.CDLL("libxxhash.so.0").XXH3_64bits_withSeed
xxh3.argtypes = [ctypes.c_char_p, ctypes.c_size_t, ctypes.c_uint64]
xxh3.restype = ctypes.c_uint64


def compute_checksum(data, seed=0):
    return xxh3(data, len(data), seed) & 0xFFFFFFFF


def encode_frame(
    body=b"", *, call_id=1, version=VERSION, frame_type=REQUEST, method=GET_TIME_METHOD, attachment_bytes=0
):
    checksum = compute_checksum(body, seed=xxh3(b"", 0, 0))
    fields = (b"SLOG", version, frame_type, method, call_id, len(body), attachment_bytes, checksum)
    header = HEADER_WITHOUT_CHECKSUM.pack(*fields)
    return header + struct.pack("<I", compute_checksum(header)) + body


def exchange_frame(stream, request):
    """Returns the type and the body of the frame that answers `request`."""
    stream.write(request)
    stream.flush()
    _, _, frame_type, _, _, body_size_bytes, _, _ = HEADER_WITHOUT_CHECKSUM.unpack_from(stream.read(HEADER_SIZE_BYTES))
    return frame_type, stream.read(body_size_bytes)


def encode_varint(value):
    return bytes([value]) if value < 0x80 else bytes([value & 0x7F | 0x80]) + encode_varint(value >> 7)


def encode_message(*fields):
    """Each field is an unsigned integer or bytes."""
    return b"".join(
        encode_varint(number << 3) + encode_varint(field)
        if isinstance(field, int)
        else encode_varint(number << 3 | 2) + encode_varint(len(field)) + field
        for number, field in enumerate(fields, start=1)
    )


def read_varint(stream):
    (byte,) = stream.read(1)
    return byte if byte < 0x80 else byte & 0x7F | read_varint(stream) << 7


def decode_message(body):
    """Returns the first value of each field by number. Nested messages remain bytes."""
    stream, fields = io.BytesIO(body), {}
    while stream.tell() < len(body):
        key, value = read_varint(stream), read_varint(stream)
        fields.setdefault(key >> 3, stream.read(value) if key & 7 == 2 else value)
    return fields
