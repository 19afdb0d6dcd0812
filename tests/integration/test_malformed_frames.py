import socket

import pytest

from support.frames import ERROR, REPLY, encode_frame, exchange_frame


def open_stream(cluster):
    host, port = cluster.get_node("keeper-0")["address"].split(":")
    with socket.create_connection((host, port), timeout=60) as connection:
        return connection.makefile("rwb")


MALFORMED_FRAMES = {
    "magic number": b"GET / HTTP/1.0\r\n\r\n",
    "protocol_version=1, expected at least 6": encode_frame(version=1),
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
