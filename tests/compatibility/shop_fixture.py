"""The content of a fixture's directory `shop`, which has the formats that release 0.2.0 added.

Its versions are ivf with float16 vectors, string ids and attributes. The second is an upsert.
"""

import numpy as np
from harness.shop import COLLIDING_IDS, Shop

# Over 2,048 ids of each type, so that the blocklist stores ADDED_BLOCKED_IDS as a delta.
INITIAL_BLOCKED_IDS = [
    f"{prefix}{number}" for prefix in ("", "blocked-") for number in range(5000, 7500)
]
ADDED_BLOCKED_IDS = [COLLIDING_IDS[0], "7", "SKU-20"]
# The upsert negates the vectors of the first range, and adds and deletes the others.
REPLACED_ROWS = range(100, 150)
ADDED_ROWS = range(150, 200)
DELETED_ROWS = range(200, 250)


def make_shop_versions(vectors):
    """Returns the Shop of each version by name, and the rows that the version holds."""
    vectors = vectors.astype(np.float16).astype(np.float32)
    rows = np.arange(len(vectors))
    special_ids = [*COLLIDING_IDS, "7", "007", 'größe 48, "XL"']
    fields = {
        "ids": special_ids + [f"SKU-{row}" for row in rows[len(special_ids) :]],
        "tags": [[f"category:{row % 7}"] for row in rows],
        "attributes": {
            "price": np.ma.array((rows % 100 + 0.99).astype(np.float32), mask=rows % 50 == 3),
            "listed_ns": np.ma.array(2**60 + rows),
            "seller": np.ma.array([f"{row % 300:03}" for row in rows], mask=rows % 97 == 0),
        },
    }
    changed_vectors = np.where(np.isin(rows, REPLACED_ROWS)[:, np.newaxis], -vectors, vectors)
    return {
        "base": (Shop(vectors, **fields), np.setdiff1d(rows, ADDED_ROWS)),
        "upsert": (Shop(changed_vectors, **fields), np.setdiff1d(rows, DELETED_ROWS)),
    }
