"""Writes the rows of a matrix to a cluster."""

from dataclasses import replace

import numpy as np

from harness.write_calls import send_write

# Keeps a request below the size limit, at a dimension of up to 128.
ROWS_PER_REQUEST = 4000


def send_changes(cluster, changes):
    """Returns the log position of the last change, once it is visible."""
    for first in range(0, len(changes), ROWS_PER_REQUEST):
        body = {"changes": changes[first : first + ROWS_PER_REQUEST], "wait_until_visible": True}
        response = send_write(cluster.routers[0], body, "grpc")
        assert not response.errors
    return response.log_position


def put_vectors(cluster, space, ids, vectors):
    changes = [
        {"put": {"id": item_id, "vectors": [{"space": space, "values": vector}]}}
        for item_id, vector in zip(ids, vectors.tolist(), strict=True)
    ]
    return send_changes(cluster, changes)


def add_rows(cluster, version, vectors):
    """Each id of version is its row. Returns a copy of version with vectors as further rows."""
    catalog = version.catalog
    ids = np.arange(len(catalog.ids) + len(vectors), dtype=np.uint64)
    put_vectors(cluster, catalog.space, ids[len(catalog.ids) :], vectors)
    vectors = np.vstack([catalog.vectors, vectors])
    return replace(version, catalog=replace(catalog, vectors=vectors, ids=ids))
