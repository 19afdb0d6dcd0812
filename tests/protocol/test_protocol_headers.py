"""The check of client_protocol_test.cc covers src/schema/protocol, so no client message may lie elsewhere."""

import re
from pathlib import Path

SOURCE_DIRECTORY = Path(__file__).resolve().parents[2] / "src"
PROTOCOL_TEXT = "".join(path.read_text() for path in SOURCE_DIRECTORY.glob("schema/protocol/*.h"))


def test_every_request_that_a_token_may_send_is_in_the_protocol():
    policy = (SOURCE_DIRECTORY / "access/access_policy.cc").read_text()
    permitted_requests = set(re.findall(r"<(\w+Request)>", policy))
    assert "AppendRequest" in permitted_requests
    assert permitted_requests - set(re.findall(r"^struct (\w+)", PROTOCOL_TEXT, re.MULTILINE)) == set()


def test_protocol_includes_no_message_between_nodes():
    assert re.findall(r'#include "schema/(?!protocol/).*"', PROTOCOL_TEXT) == []
