"""Conversion of callers' ids to arrays without loss of precision."""

import operator
from collections.abc import Iterable
from typing import Any

import numpy as np
from numpy.typing import NDArray

Ids = NDArray[Any] | Iterable[int] | Iterable[str]


def convert_ids(ids: Ids, parameter: str) -> NDArray[Any] | list[str]:
    """Returns strings, int64 values if an id is negative, or else uint64 values.

    Refuses floats, which a cast would turn into other ids.
    """
    if isinstance(ids, str | bytes):
        raise TypeError(f"{parameter} is the string {ids!r}; expected a sequence of ids")
    if isinstance(ids, np.ndarray) and ids.dtype.kind in "iu":
        is_signed = ids.size > 0 and ids.min() < 0
        return ids.astype(np.int64 if is_signed else np.uint64, copy=False).ravel()
    if isinstance(ids, np.ndarray) and ids.size > 0 and ids.dtype.kind not in "OUT":
        raise TypeError(f"{parameter} has dtype {ids.dtype}; expected integers or strings")
    values: list[Any] = ids.ravel().tolist() if isinstance(ids, np.ndarray) else list(ids)
    if values and all(issubclass(kind, str) for kind in set(map(type, values))):
        return values
    # NumPy would infer float64 for a list that holds values on both sides of 2^63.
    integers = list(map(operator.index, values))
    lowest, highest = min(integers, default=0), max(integers, default=0)
    if lowest < -(2**63) or highest >= (2**63 if lowest < 0 else 2**64):
        raise ValueError(f"{parameter} fits neither int64 nor uint64")
    return np.array(integers, dtype=np.int64 if lowest < 0 else np.uint64)


def parse_plain_id(string_id: str) -> int | None:
    """Returns the value of a decimal number below 2^63 without a sign or leading zeros.

    That is also the integer id of the item with that string id.
    """
    is_number = len(string_id) < 20 and string_id.isascii() and string_id.isdigit()
    if is_number and str(number := int(string_id)) == string_id and number < 2**63:
        return number
    return None
