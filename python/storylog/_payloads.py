"""Converts Python values to payloads and back. Equal values give equal bytes in every process, so retries match."""

import argparse
import base64
import dataclasses
import decimal
import enum
import fractions
import functools
import ipaddress
import json
import os
import re
import sys
import types
import uuid
import weakref
from collections.abc import Collection, Iterable
from datetime import timedelta
from typing import Any

from . import _native

_TEXT_TYPES = (uuid.UUID, decimal.Decimal, fractions.Fraction, ipaddress.IPv4Address, ipaddress.IPv6Address)
# Base classes of libraries that this package does not import.
_TEXT_TYPE_NAMES = {("numpy", "dtype"), ("numpy", "longdouble"), ("torch", "device"), ("torch", "dtype")}
_SET_ITERATOR_TYPE = type(iter(frozenset[object]()))
# The form that src/json/json_normalizer.h specifies.
_NON_FINITE_NUMBER = re.compile(rb'(?<!\\)"(NaN|-?Infinity)"\t(?!\s*:)')
_SECONDS_PER_NUMPY_UNIT = {"W": 604800, "D": 86400, "h": 3600, "m": 60} | {
    unit: fractions.Fraction(1, 1000**index) for index, unit in enumerate(["s", "ms", "us", "ns", "ps", "fs", "as"])
}


def encode_payload(payload: object) -> bytes:
    if type(payload) is dict:  # The usual case. Each isinstance that fails costs 1% of an append.
        return _encode_normalized_json(payload)
    if isinstance(payload, str):
        return _encode_text(payload)
    if isinstance(payload, (bytearray, memoryview)):
        return bytes(payload)
    return _encode_normalized_json(payload)


def decode_json(payload: bytes) -> Any:
    return json.loads(_NON_FINITE_NUMBER.sub(rb"\1", payload) if b"\t" in payload else payload)


def encode_json(value: object) -> str:
    return _encode_json_bytes(value).decode()


def _encode_text(text: str) -> bytes:
    try:
        return text.encode()
    except UnicodeEncodeError:
        return text.encode("utf-16", "surrogatepass").decode("utf-16", "replace").encode()


def _list_items(mapping: Any) -> list[tuple[object, object]]:
    return list(mapping.items())


def _convert_key(key: object) -> str:
    if isinstance(key, str):
        return _encode_text(key).decode()
    if key is None or isinstance(key, int | float | list | tuple | dict):
        return encode_json(key)
    return _convert_key(_convert_value(key))


def _convert_mapping(mapping: Any) -> object:
    pairs = [(_convert_key(key), member) for key, member in mapping.items()]
    members = dict(pairs)
    return members if len(members) == len(pairs) else pairs  # A dict would drop the values of a repeated key.


def _convert_dict(value: dict[object, object]) -> object:
    """If a key has no unique JSON form, a subclass that is also a dataclass or a model is encoded by its fields."""
    members = _convert_mapping(value)
    if type(value) is dict or (isinstance(members, dict) and all(map(_is_json_key, value))):
        return members
    return _convert_value(value)


def _is_json_key(key: object) -> bool:
    return key == _convert_key(key) if isinstance(key, str) else key is None or isinstance(key, int | float)


def _get_attributes(value: object, fields: Iterable[Any]) -> dict[str, object]:
    return {field.name: getattr(value, field.name) for field in fields}


def _convert_value(value: Any) -> object:
    """Convert one level of a value that is not of a JSON type."""
    if isinstance(value, type | types.FunctionType | types.BuiltinFunctionType):
        return f"{value.__module__}.{value.__qualname__}"
    if isinstance(value, enum.Enum):
        return value.value
    if dataclasses.is_dataclass(value):
        return _get_attributes(value, dataclasses.fields(value))
    if hasattr(type(value), "__attrs_attrs__"):
        return _get_attributes(value, value.__attrs_attrs__)
    if hasattr(type(value), "model_dump"):  # Pydantic.
        return value.model_dump()
    if isinstance(value, argparse.Namespace | types.SimpleNamespace):
        return vars(value)
    if hasattr(value, "items"):
        return _convert_mapping(value)
    numpy = sys.modules.get("numpy")
    if numpy and isinstance(value, numpy.matrix):  # Its rows are matrices too.
        return numpy.asarray(value)
    if numpy and isinstance(value, numpy.ndarray) and issubclass(getattr(value, "baseclass", object), numpy.matrix):
        return numpy.ma.array(numpy.asarray(value), mask=numpy.asarray(value.mask))
    if field_names := getattr(getattr(value, "dtype", None), "names", None):  # A structured array or one of its rows.
        return list(value) if value.ndim else {name: value[name] for name in field_names}
    if _is_text_type(value.__class__):
        return str(value)
    if numpy and isinstance(value, numpy.ndarray | numpy.generic) and value.dtype.kind in "mM":
        return list(value) if value.ndim else _convert_numpy_time(value, *numpy.datetime_data(value.dtype))
    if hasattr(value, "tolist"):
        return value.tolist()
    return _convert_standard_value(value)


def _convert_numpy_time(value: Any, unit: str, step_count: int) -> object:
    converted = value.tolist()
    # An integer is a count of steps, for a value that the datetime module cannot represent.
    if not isinstance(converted, int) or unit == "generic":
        return converted
    if value.dtype.kind == "M":
        microseconds = value.astype("datetime64[us]") if _SECONDS_PER_NUMPY_UNIT.get(unit, 1) < 1e-6 else None
        return microseconds if microseconds is not None and microseconds == value else str(value)
    if unit not in _SECONDS_PER_NUMPY_UNIT:
        raise TypeError(f"payload contains a {value.dtype}, which has no fixed number of seconds")
    return float(converted * step_count * _SECONDS_PER_NUMPY_UNIT[unit])


@functools.lru_cache(maxsize=256)
def _is_text_type(value_type: type) -> bool:
    return any(
        base in _TEXT_TYPES or (base.__module__, base.__name__) in _TEXT_TYPE_NAMES for base in value_type.__mro__
    )


def _convert_standard_value(value: object) -> object:
    if isinstance(value, timedelta):
        return value / timedelta(seconds=1)  # pandas's total_seconds drops nanoseconds.
    if hasattr(value, "isoformat"):
        return value.isoformat()
    if isinstance(value, os.PathLike):
        return os.fsdecode(value)
    if isinstance(value, bytes | bytearray):
        return {"base64": base64.b64encode(value).decode()}
    if isinstance(value, complex):
        return {"real": value.real, "imag": value.imag}
    if isinstance(value, BaseException):
        return f"{type(value).__name__}: {value}"
    if isinstance(value, Collection):
        elements = iter(value)
        # The order of a hash set differs between processes. Any other set, such as dict.keys(), has its own order.
        is_hash_set = isinstance(elements, _SET_ITERATOR_TYPE) or isinstance(value, weakref.WeakSet)
        return sorted(elements, key=_get_sort_key) if is_hash_set else list(elements)
    if type(value).__name__ == "NAType":  # pandas.NA
        return None
    raise TypeError(f"payload contains a value of type {type(value).__name__}, which has no JSON form")


def _get_sort_key(element: object) -> tuple[float, str]:
    number = (
        element.tolist() if hasattr(element, "tolist") else element
    )  # Equal sets of NumPy and Python numbers match.
    return number if isinstance(number, int | float) and number == number else 0, encode_json(element)


_encode_json_bytes = _native.create_json_encoder(_convert_value, _convert_dict, _list_items, _encode_text, False)
_encode_normalized_json = _native.create_json_encoder(_convert_value, _convert_dict, _list_items, _encode_text, True)
