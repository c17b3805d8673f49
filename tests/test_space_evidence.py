"""The builder's space check where the fingerprints have few of the input's ids."""

from dataclasses import replace

import numpy as np
import pytest
from harness import make_catalog
from harness.upserts import run_upsert

DIMENSION = 128
ROTATION = np.linalg.qr(np.random.default_rng(0).standard_normal((DIMENSION, DIMENSION)))[0]


@pytest.mark.parametrize("has_tags", [False, True])
def test_small_upsert_from_another_model_is_refused(store, has_tags):
    tags = [["listed"]] * 100_000 if has_tags else None
    catalog = make_catalog(100_000, DIMENSION, shard_count=2, tags=tags)
    store.build_version("v0", catalog)
    vectors = catalog.vectors[:40]
    flags = {"space": catalog.space, "ids": catalog.ids[:40], "max_merged_shards": 0}
    # The second time, the rows are in deltas.
    for number in range(2):
        result = run_upsert(store, "other", f"v{number}", 1, vectors=vectors @ ROTATION, **flags)
        assert "is in another space" in result.stderr
        vectors = make_catalog(40, DIMENSION, seed=number + 1).vectors
        run_upsert(store, f"v{number + 1}", f"v{number}", vectors=vectors, **flags)


def test_trust_space_accepts_a_refresh_whose_two_common_items_changed(store):
    catalog = make_catalog()
    store.build_version("v1", catalog)
    ids = np.concatenate([catalog.ids[catalog.shards == 0][:2], catalog.ids[:98] + 10**6])
    rows = replace(make_catalog(100, seed=1), ids=ids, shards=np.zeros(100, int))
    flags = {"base": "v1", "refresh_shards": 0}
    assert "2 common ids" in store.run_build("v2", rows, expected_status=1, **flags).stderr
    store.run_build("v2", rows, trust_space=True, **flags)
