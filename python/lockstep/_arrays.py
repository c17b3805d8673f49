"""Lossless conversion of callers' ids, numbers and timestamps, for builds and for searches."""

import datetime
import enum
import math
import operator
from collections.abc import Iterable, Mapping, MappingView, Set
from decimal import Decimal
from typing import Any

import numpy as np
from numpy.typing import NDArray

Ids = NDArray[Any] | Iterable[int] | Iterable[str]

_EPOCH = datetime.datetime(1970, 1, 1, tzinfo=datetime.UTC)
_MAX_TIMESTAMP = np.datetime64(2**63 - 1, "us")
_MAX_DURATION_S = 2**63 // 1000


class RowError(ValueError):
    """A bad value at an index of an array."""

    def __init__(self, index: int, cause: str) -> None:
        super().__init__(cause)
        self.index = index


def list_values(values: Any) -> list[Any]:
    """Returns the elements of an iterable, or of an array of NumPy, pandas, polars or Arrow."""
    for method in ("to_pylist", "to_list", "tolist"):
        if hasattr(values, method):
            return list(getattr(values, method)())
    return list(values)


def check_column(values: Any, parameter: str, *, is_ordered: bool) -> None:
    """Refuses the containers whose iteration does not give their values.

    is_ordered means that the values correspond to the rows of other inputs.
    """
    kind = type(values).__name__
    if isinstance(values, str | bytes | bytearray):
        raise TypeError(f"{parameter} is the string {values!r:.60}; expected a sequence")
    if isinstance(values, Mapping):
        raise TypeError(f"{parameter} is a {kind}; pass its keys() or its values()")
    if hasattr(type(values), "columns"):
        raise TypeError(f"{parameter} is a {kind}; expected one of its columns")
    if is_ordered and isinstance(values, Set) and not isinstance(values, MappingView):
        raise TypeError(f"{parameter} is a {kind}, which has no order; expected a value per row")


def convert_timestamps(timestamps: NDArray[Any]) -> NDArray[np.int64]:
    """Returns datetime64 values as microseconds since 1970, rounded down. NaT is masked."""
    is_missing = np.isnat(timestamps)
    if np.can_cast(timestamps.dtype, _MAX_TIMESTAMP.dtype):
        limit = _MAX_TIMESTAMP.astype(timestamps.dtype).astype(np.int64)
        if (rows := np.flatnonzero(np.abs(timestamps.astype(np.int64)) > limit)).size > 0:
            raise RowError(rows[0], "has a timestamp that does not fit int64 as microseconds")
    return np.ma.masked_array(timestamps.astype(_MAX_TIMESTAMP.dtype).astype(np.int64), is_missing)


def convert_enum_member(value: Any) -> Any:
    """Returns the value of an enum member that is a string or a number, or else the argument."""
    is_member = isinstance(value, enum.Enum) and isinstance(value, str | int | float)
    return value.value if is_member else value


def convert_scalar(value: Any) -> Any:
    """Returns an attribute value or a bound as a built-in type, or None if it is missing.

    Dates and timestamps become microseconds since 1970. Without a time zone they are in UTC.
    """
    if value is None or type(value) in (int, str):
        return value
    value = convert_enum_member(value)
    if isinstance(value, np.ndarray) and value.ndim == 0:
        value = value[()]
    if isinstance(value, np.timedelta64):
        raise TypeError(f"{value!r} is a duration; expected a number in a unit of your choice")
    if hasattr(value, "as_py"):
        is_float32 = str(value.type) == "float" and value.is_valid
        value = np.float32(value.as_py()) if is_float32 else value.as_py()
    # NaN and NaT differ from themselves. With pandas.NA, the comparison gives the value itself.
    is_equal = value == value
    if not isinstance(is_equal, bool | np.bool_) and is_equal is not value:
        raise TypeError(f"{value!r:.60} is a {type(value).__name__}; expected a single value")
    if not isinstance(is_equal, bool | np.bool_) or not is_equal:
        return None
    if isinstance(value, np.datetime64):
        return int(convert_timestamps(np.array([value]))[0])
    if isinstance(value, datetime.date):
        if not isinstance(value, datetime.datetime):
            value = datetime.datetime.combine(value, datetime.time())
        value = value if value.tzinfo else value.replace(tzinfo=datetime.UTC)
        return (value - _EPOCH) // datetime.timedelta(microseconds=1)
    if isinstance(value, Decimal) and value.as_tuple().exponent == 0:
        return int(value)
    return value.item() if isinstance(value, np.integer | np.bool_) else value


def convert_to_milliseconds(seconds: float, parameter: str) -> int:
    """Rounds up."""
    if seconds != seconds or not 0 <= seconds < _MAX_DURATION_S:
        raise ValueError(
            f"{parameter} is {seconds}; expected a number of seconds from 0 to {_MAX_DURATION_S}"
        )
    return math.ceil(1000 * seconds)


def check_timeout(timeout_s: float) -> float:
    if convert_to_milliseconds(timeout_s, "timeout_s") == 0:
        raise ValueError("timeout_s is 0; expected a positive number")
    return timeout_s


def convert_uint64(value: int, parameter: str, minimum: int = 0) -> int:
    if not minimum <= (integer := operator.index(value)) < 2**64:
        raise ValueError(f"{parameter} is {integer}; expected at least {minimum} and below 2^64")
    return integer


def convert_id(value: Any, parameter: str) -> int:
    if isinstance(value, bool | np.bool_):
        raise TypeError(f"{parameter} has the boolean {value}; expected ids, not a mask")
    return operator.index(value)


def convert_ids(ids: Ids, parameter: str) -> NDArray[Any] | list[str]:
    """Returns strings, int64 values if an id is negative, or else uint64 values.

    Refuses floats and booleans, which a cast would turn into other ids.
    """
    check_column(ids, parameter, is_ordered=False)
    if isinstance(ids, np.ma.MaskedArray):
        if np.ma.is_masked(ids):
            raise ValueError(f"{parameter} has masked elements; expected an id in each")
        ids = ids.data
    if isinstance(ids, np.ndarray) and ids.dtype.kind in "iu":
        is_signed = ids.size > 0 and ids.min() < 0
        return ids.astype(np.int64 if is_signed else np.uint64, copy=False).ravel()
    if isinstance(ids, np.ndarray) and ids.size > 0 and ids.dtype.kind not in "OUT":
        raise TypeError(f"{parameter} has dtype {ids.dtype}; expected integers or strings")
    values = list_values(ids.ravel() if isinstance(ids, np.ndarray) else ids)
    kinds = set(map(type, values))
    if values and all(issubclass(kind, str) for kind in kinds):
        return values
    # NumPy would infer float64 for a list that holds values on both sides of 2^63.
    integers = values if kinds == {int} else [convert_id(value, parameter) for value in values]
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
