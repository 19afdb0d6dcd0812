import argparse
import collections
import dataclasses
import decimal
import enum
import json
import math
import random
import struct
import uuid
from datetime import date, datetime, timedelta
from pathlib import Path

import pytest

import storylog
from storylog._payloads import encode_payload
from support.http_client import HttpClient, make_story_url


class Phase(enum.Enum):
    TRAIN = "train"


class OrderedSet(set):
    def __init__(self, elements):
        super().__init__(elements)
        self.elements = elements

    def __iter__(self):
        return iter(self.elements)


@dataclasses.dataclass
class Configuration:
    checkpoint: Path
    weights: dict


@pytest.mark.parametrize(
    ("payload", "expected_value"),
    [
        (Configuration(Path("/a/b"), {Phase.TRAIN: 0.5}), {"checkpoint": "/a/b", "weights": {"train": 0.5}}),
        ([datetime(2027, 1, 8, 9), date(2027, 1, 8), timedelta(minutes=1)], ["2027-01-08T09:00:00", "2027-01-08", 60]),
        ({Path("a"): 1, (1, 2): 2, 3: 3, None: 4}, {"a": 1, "[1,2]": 2, "3": 3, "null": 4}),
        ({Path("a"): 1, "a": 2}, [["a", 1], ["a", 2]]),
        ({1: 70, "1": 3}, [["1", 70], ["1", 3]]),
        ([{None: 1, "null": 2}, {True: 1, "true": 2}], [[["null", 1], ["null", 2]], [["true", 1], ["true", 2]]]),
        ({-1e-9: 1, "-1e-09": 2}, [["-1e-09", 1], ["-1e-09", 2]]),
        (collections.Counter([float("nan"), float("nan")]), [["NaN", 1], ["NaN", 1]]),
        ({chr(0xD83D): 1, chr(0xD83E): 2}, [["\ufffd", 1], ["\ufffd", 2]]),
        ([{1: "a"}, {1: "b"}], [{"1": "a"}, {"1": "b"}]),
        ([{"b": 1, "a": 2}.keys(), collections.OrderedDict(b=1, a=2).items()], [["b", "a"], [["b", 1], ["a", 2]]]),
        (OrderedSet([2, 1]), [2, 1]),
        ([{10, 9}, frozenset("cab"), collections.deque([2, 1]), range(2)], [[9, 10], ["a", "b", "c"], [2, 1], [0, 1]]),
        (argparse.Namespace(items=3, activation=math.tanh), {"items": 3, "activation": "math.tanh"}),
        ([uuid.UUID(int=0), decimal.Decimal("0.10")], ["00000000-0000-0000-0000-000000000000", "0.10"]),
        ([b"\xff", 1 + 2j, ValueError("x")], [{"base64": "/w=="}, {"real": 1, "imag": 2}, "ValueError: x"]),
        ({"text": "\ud83d\ude00 cut \ud83d"}, {"text": "\U0001f600 cut \ufffd"}),
    ],
)
def test_common_values_are_stored_as_json(story, payload, expected_value):
    story.append(payload)
    assert story.replay().events[0].json() == expected_value


def test_value_without_a_stable_form_is_refused(story):
    with pytest.raises(TypeError, match="type object"):
        story.append({"model": object()})
    with pytest.raises((UnicodeError, storylog.InvalidArgumentError)):
        story.append("", operation_id="\ud83d")


def test_every_interface_stores_the_same_strict_json_for_non_finite_numbers(shared_cluster, story, chronicle_name):
    payload = [math.nan, math.inf, -math.inf, "NaN"]
    line = json.dumps({"payload": payload}, separators=(",", ":"))
    story.append(payload)
    HttpClient(shared_cluster).send_request(make_story_url(chronicle_name), line.encode())
    shared_cluster.append_events(story.path, [{"payload": payload}])

    events = story.replay().events
    assert events[0].payload == events[1].payload
    assert [repr(event.json()) for event in events] == [repr(payload)] * 3
    for event in events:
        assert json.loads(event.payload, parse_constant=pytest.fail) == ["NaN", "Infinity", "-Infinity", "NaN"]


def test_text_that_is_cut_inside_a_surrogate_pair_is_stored(shared_cluster, story):
    story.append("cut \ud83d")
    shared_cluster.append_events(story.path, [{"payload": "cut \ud83d"}])
    assert [event.payload.decode() for event in story.replay().events] == ["cut \ufffd"] * 2


def test_payloads_have_the_bytes_that_the_json_module_writes():
    """Earlier releases used that module, and a retry with other bytes would be a conflict."""
    generator = random.Random(1)
    floats = [value for (value,) in struct.iter_unpack("d", generator.randbytes(800_000)) if math.isfinite(value)]
    floats += [
        factor * 10.0**exponent for factor in (0.0, -0.0, 1, -1.5, 9.999999999999998) for exponent in range(-9, 25)
    ]
    integers = [sign * 2**bit_count + offset for sign in (1, -1) for bit_count in range(70) for offset in (-1, 0)]
    ordered = collections.OrderedDict(a=1, b=2)
    ordered.move_to_end("a")
    containers = [ordered, {1: [], -(2**70): {}}, {1.5: (), None: True}, collections.namedtuple("Pair", "a b")(1, None)]
    for payload in (floats, integers, [chr(code) * 9 for code in [*range(0x300), 0x2028, 0xFEFF, 0x1F600]], containers):
        assert encode_payload(payload) == json.dumps(payload, ensure_ascii=False, separators=(",", ":")).encode()


@pytest.mark.parametrize("character", ['"', "\\", "\x1f", " ", "\x7f", "\xe9"])
def test_a_character_is_escaped_at_every_offset_of_a_text(character):
    texts = ["a" * offset + character + "b" * suffix_length for offset in range(20) for suffix_length in range(20)]
    assert encode_payload(texts) == json.dumps(texts, ensure_ascii=False, separators=(",", ":")).encode()


@dataclasses.dataclass
class NamedScores(dict):
    name: str


@pytest.mark.parametrize(
    ("keys", "expected_payload"),
    [
        (["a"], b'{"a":1}'),
        ([2, 0.5, None], b'{"2":1,"0.5":1,"null":1}'),
        ([Path("a")], b'{"name":"eval"}'),
        ([(1, 2)], b'{"name":"eval"}'),
        ([1, "1"], b'{"name":"eval"}'),
        (["\ud83d"], b'{"name":"eval"}'),
    ],
    ids=ascii,
)
def test_dataclass_that_subclasses_dict_keeps_the_bytes_of_earlier_releases(keys, expected_payload):
    payload = NamedScores("eval")
    payload.update(dict.fromkeys(keys, 1))
    assert encode_payload(payload) == expected_payload


def test_a_cyclic_or_too_deep_payload_is_refused():
    cyclic_payload = Configuration(Path("a"), {})
    cyclic_payload.weights["self"] = [cyclic_payload]
    with pytest.raises(ValueError, match="Circular reference"):
        encode_payload(cyclic_payload)
    deep_payload = []
    for _ in range(100_000):
        deep_payload = [deep_payload]
    with pytest.raises(RecursionError):
        encode_payload(deep_payload)


def test_a_conversion_may_empty_the_containers_that_are_being_encoded():
    class Clearer:
        def tolist(self):
            elements.clear()
            payload.clear()
            return 0

    elements = [Clearer(), [1]]
    payload = {"first": elements, "second": [2]}
    assert encode_payload(payload) == b'{"first":[0],"second":[2]}'


def test_equal_sets_of_numpy_and_python_numbers_have_one_order():
    numpy = pytest.importorskip("numpy")
    assert encode_payload(set(numpy.array([9, 10]))) == encode_payload({9, 10}) == b"[9,10]"
