import ctypes
import socket
import struct

import pytest

HEADER_WITHOUT_CHECKSUM = struct.Struct("<4sBBHQIII")
HEADER_SIZE_BYTES = 32
REQUEST, REPLY, ERROR = 1, 2, 3
GET_TIME_METHOD = 1

xxh3 = ctypes.CDLL("libxxhash.so.0").XXH3_64bits_withSeed
xxh3.argtypes = [ctypes.c_char_p, ctypes.c_size_t, ctypes.c_uint64]
xxh3.restype = ctypes.c_uint64


def compute_checksum(data, seed=0):
    return xxh3(data, len(data), seed) & 0xFFFFFFFF


def encode_frame(body=b"", *, call_id=1, version=1, frame_type=REQUEST, method=GET_TIME_METHOD, attachment_bytes=0):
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


def open_stream(cluster):
    host, port = cluster.get_node("keeper-0")["address"].split(":")
    with socket.create_connection((host, port), timeout=60) as connection:
        return connection.makefile("rwb")


MALFORMED_FRAMES = {
    "magic number": b"GET / HTTP/1.0\r\n\r\n",
    "protocol_version=2": encode_frame(version=2),
    "header checksum": encode_frame()[:-4] + bytes(4),
    "payload checksum": encode_frame(b"body")[:-1] + b"!",
    "exceeds the limit": encode_frame(attachment_bytes=2**32 - 1),
    "expected a request": encode_frame(frame_type=REPLY),
}


@pytest.mark.parametrize("expected_message", MALFORMED_FRAMES)
def test_malformed_frame_gets_an_error_and_closes_only_its_connection(shared_cluster, expected_message):
    with open_stream(shared_cluster) as other_stream, open_stream(shared_cluster) as stream:
        frame_type, body = exchange_frame(stream, MALFORMED_FRAMES[expected_message])
        assert frame_type == ERROR
        assert expected_message.encode() in body
        assert stream.read() == b""
        assert exchange_frame(other_stream, encode_frame())[0] == REPLY


def test_bad_request_in_a_valid_frame_keeps_the_connection_open(shared_cluster):
    with open_stream(shared_cluster) as stream:
        assert b"method=9999" in exchange_frame(stream, encode_frame(call_id=1, method=9999))[1]
        assert b"malformed message" in exchange_frame(stream, encode_frame(b"\xff", call_id=2))[1]
        assert exchange_frame(stream, encode_frame(call_id=3))[0] == REPLY
