"""JSON in which every value is exact or refused."""

import json
import math
from contextlib import suppress
from decimal import Decimal
from json.encoder import encode_basestring
from typing import Any

from ._errors import RepriseError


class LiteralFloat(float):
    """A float that keeps digits which repr would drop, such as those of 19.90."""

    def __init__(self, literal: str) -> None:
        self.literal = literal

    def __repr__(self) -> str:
        return self.literal


def decode_fraction(literal: str) -> float | Decimal:
    """Returns a Decimal if a float would round `literal`."""
    value = float(literal)
    if repr(value) == literal:
        return value
    with suppress(ArithmeticError):  # The exponent is beyond the range of Decimal.
        if (exact := Decimal(literal)) != Decimal(repr(value)) and exact.is_finite():
            return exact
    return LiteralFloat(literal)


_decoder = json.JSONDecoder(parse_float=decode_fraction)
# int refuses text above 4,300 digits, and Decimal does not.
_long_integer_decoder = json.JSONDecoder(parse_float=decode_fraction, parse_int=lambda literal: int(Decimal(literal)))


def decode_json(data: bytes) -> Any:
    text = data.decode()
    try:
        return _decoder.decode(text)
    except ValueError:
        return _long_integer_decoder.decode(text)


def format_key(key: object) -> str:
    if isinstance(key, str):
        return encode_basestring(key)
    if isinstance(key, int) and not isinstance(key, bool):
        return f'"{int.__repr__(key)}"'
    raise TypeError(f"the key {key!r} is neither a str nor an int")


def format_value(value: object) -> str:
    if isinstance(value, str):
        return encode_basestring(value)
    if value is None or isinstance(value, bool):
        return json.dumps(value)
    if isinstance(value, int):
        return int.__repr__(value)
    if isinstance(value, dict):
        return "{" + ",".join([f"{format_key(key)}:{format_value(member)}" for key, member in value.items()]) + "}"
    if isinstance(value, list | tuple):
        return "[" + ",".join(map(format_value, value)) + "]"
    if isinstance(value, float) and math.isfinite(value):
        return value.literal if isinstance(value, LiteralFloat) else float.__repr__(value)
    if isinstance(value, Decimal) and value.is_finite():
        return Decimal.__str__(value)
    raise TypeError(f"{value} is not finite" if isinstance(value, float | Decimal) else f"a value has the type {type(value).__name__}")


def encode_json(value: object) -> bytes:
    try:
        return format_value(value).encode()
    except (TypeError, ValueError, RecursionError) as error:
        raise RepriseError("invalid_argument", f"the request has no JSON encoding: {error}") from error
