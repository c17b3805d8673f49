"""The README's known issues. Each test asserts the correct behaviour, and is expected to fail."""

from dataclasses import replace

import numpy as np
import pytest
from harness.known_issues import check_guarantee, mark_known_issue
from harness.recovery import CATALOG, run_until_not_busy
from harness.upserts import run_upsert

ROTATION = np.linalg.qr(np.random.default_rng(0).standard_normal((32, 32)))[0].astype(np.float32)
OTHER_MODEL = replace(CATALOG, vectors=CATALOG.vectors @ ROTATION)


LACKS_EVIDENCE = mark_known_issue("P10: such rows could be new or edited items of the base's model")


@pytest.mark.parametrize(
    "ids",
    [
        pytest.param(CATALOG.ids[:100] + 10**6, id="new_ids", marks=LACKS_EVIDENCE),
        pytest.param(CATALOG.ids[:8], id="8_replaced_ids", marks=LACKS_EVIDENCE),
        pytest.param(CATALOG.ids[:20], id="20_replaced_ids"),
    ],
)
def test_upsert_with_a_false_space_is_not_activated(store, start_cluster, ids):
    store.build_version("v1", CATALOG)
    cluster = start_cluster(servers=3)
    cluster.run_command("rollout", "v1", "--wait-for=complete")
    flags = {"space": CATALOG.space, "ids": ids, "vectors": OTHER_MODEL.vectors[: len(ids)]}
    run_upsert(store, "mixed", "v1", expected_status=None, **flags)
    result = run_until_not_busy(cluster, "rollout", "mixed")
    check_guarantee(result.returncode != 0, "a version with vectors of two models is active")
