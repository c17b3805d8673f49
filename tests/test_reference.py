"""The harness's check of an answer fails for each kind of wrong answer."""

from dataclasses import replace

import numpy as np
import pytest
from harness import Answer, Version, check_answer, make_catalog, make_queries, search_by_brute_force

K = 100
CATALOG = make_catalog()
VERSION = Version("v1", CATALOG)
QUERY = make_queries(1)[0]


def make_answer(catalog, **conditions):
    ids, scores = search_by_brute_force(catalog, QUERY, K, **conditions)
    return Answer(ids, scores.tolist(), 1, "v1", 1, catalog.space, [])


def test_accepts_the_true_answer():
    check_answer(make_answer(CATALOG), VERSION, QUERY, K)


def test_refuses_one_stale_shard():
    with pytest.raises(AssertionError, match="a score is wrong"):
        check_answer(make_answer(CATALOG.perturb_shards([2], scale=0.001)), VERSION, QUERY, K)


def test_refuses_a_missing_shard():
    with pytest.raises(AssertionError, match="better ids are missing"):
        check_answer(make_answer(CATALOG, missing_shards=[2]), VERSION, QUERY, K)


def test_refuses_a_tie_that_went_to_the_higher_id():
    catalog = replace(CATALOG, vectors=np.ones_like(CATALOG.vectors))
    with pytest.raises(AssertionError, match="a tie went to the higher id"):
        check_answer(make_answer(catalog, exclude_ids=[0]), Version("v1", catalog), QUERY, K)
