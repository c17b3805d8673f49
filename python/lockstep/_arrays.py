"""Conversion of callers' ids to arrays without loss of precision."""

import operator
from collections.abc import Iterable

import numpy as np
from numpy.typing import NDArray

Ids = NDArray[np.uint64] | NDArray[np.int64] | Iterable[int]


def convert_ids(ids: Ids, parameter: str) -> NDArray[np.uint64]:
    """Refuses floats and negative values, which a cast would turn into other ids."""
    if not isinstance(ids, np.ndarray) or ids.dtype == object:
        # NumPy would infer float64 for a list that holds values on both sides of 2^63.
        integers = list(map(operator.index, ids))
        if integers and not 0 <= min(integers) <= max(integers) < 2**64:
            raise ValueError(f"{parameter} holds a value outside the range of uint64")
        return np.array(integers, dtype=np.uint64)
    if ids.size > 0 and ids.dtype.kind not in "iu":
        raise TypeError(f"{parameter} has dtype {ids.dtype}; expected an integer dtype")
    if ids.size > 0 and ids.min() < 0:
        raise ValueError(f"{parameter} holds the negative value {ids.min()}")
    return ids.astype(np.uint64, copy=False).ravel()
