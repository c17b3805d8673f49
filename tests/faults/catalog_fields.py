"""Tags, attributes and string ids for the versions of a Dataset, and the requests that use them.

A row's tags and attributes are a function of its vector. They therefore differ between versions
wherever the vectors do, and a value from another version is detected. After an upsert of single
fields, each field is a function of its own copy of the vectors.
"""

from dataclasses import dataclass, replace

import numpy as np
from harness import Store
from harness.upserts import build_upsert, run_upsert

REQUESTS_PER_KIND = 100
EXCLUDED_ID_COUNT = 20
SELLER_BIT_COUNT = 9
# "in stock" is random in each space, and "north" follows one coordinate. From this dimension on,
# the content gate's sample may not show that the tags follow the vectors.
WEAK_TAG_DIMENSION = 64
ATTRIBUTE_NAMES = ["price", "seller"]
CONDITIONS_BY_KIND = {
    "plain": {},
    "common_tag": {"filter": {"all_of": ["in stock"]}},
    "rare_tag": {"filter": {"any_of": ["rare", "unknown"]}},
    "correlated_tag": {"filter": {"all_of": ["north"]}},
    "range": {
        "filter": {"none_of": ["north"], "ranges": [{"attribute": "price", "min": 20, "max": 45.5}]}
    },
    "group_limit": {"group_limit": {"attribute": "seller", "max_count": 3}},
}
REQUEST_KINDS = [*CONDITIONS_BY_KIND, "exclusions", "item"]


@dataclass(frozen=True)
class Fields:
    # A mask over the rows for each tag.
    tags: dict
    attributes: dict
    # For each string attribute, integers that are equal where its values are.
    group_keys: dict


def derive_fields(vectors):
    """Items with the tag "north", and those of one seller, are close together."""
    bits = np.ascontiguousarray(vectors[:, :3], np.float32).view(np.uint32) % 1000
    sellers = (vectors[:, :SELLER_BIT_COUNT] > 0) @ (1 << np.arange(SELLER_BIT_COUNT))
    return Fields(
        tags={"in stock": bits[:, 0] < 700, "rare": bits[:, 1] < 10, "north": vectors[:, 3] > 1.4},
        attributes={
            "price": (bits[:, 2] / 8).astype(np.float32),
            "seller": np.char.add("seller-", sellers.astype(str)),
        },
        group_keys={"seller": sellers.astype(np.int16)},
    )


def combine_fields(tag_vectors, price_vectors, seller_vectors):
    fields = derive_fields(seller_vectors)
    prices = derive_fields(price_vectors).attributes["price"]
    tags = derive_fields(tag_vectors).tags
    return replace(fields, tags=tags, attributes=fields.attributes | {"price": prices})


class FieldStore(Store):
    """Applies the fields and the sharding of the DatasetOptions options to every build.

    A string id is the id in decimal. Those of 2^63 and above are stored as hashes.
    """

    def __init__(self, uri, options):
        super().__init__(uri)
        self._options = options
        self._input_directory = self.path.with_name("inputs")
        self._input_directory.mkdir(exist_ok=True)

    def run_build(self, name, catalog, *arguments, **flags):
        flags |= self._write_fields(catalog)
        if self._options.has_string_ids:
            catalog = replace(catalog, ids=None)
        if self._options.has_cell_shards:
            catalog = replace(catalog, shards=None)
            flags["sharding"] = "cells" if flags.get("index") == "ivf" else None
        return super().run_build(name, catalog, *arguments, **flags)

    def build_refresh(self, name, base, catalog, shards):
        if self._options.has_cell_shards:
            shards = range(catalog.shard_count)
        return super().build_refresh(name, base, catalog, shards)

    def build_upsert(self, name, base, rows, deleted_ids, **flags):
        flags |= self._write_fields(rows)
        if self._options.has_cell_shards:
            flags["shard_assignment"] = None
        omitted = ["tags"]
        if self._options.has_string_ids:
            flags["delete_ids"] = self._write_lines("deleted_ids", deleted_ids)
            omitted += ["ids", "delete_ids"]
        return build_upsert(self, name, base, rows, deleted_ids, omitted, **flags)

    def build_field_upsert(self, name, base_name, field_name, rows):
        """Replaces only field_name of the Catalog rows, with what follows from their vectors."""
        flags = self._write_fields(rows)
        ids = {"string_ids": flags["string_ids"]} if "string_ids" in flags else {"ids": rows.ids}
        values = {
            "price": {"attribute": flags["attribute"][0]},
            "tags": {"tags": flags["tags"]},
            "vectors": {"vectors": rows.vectors, "space": rows.space},
        }
        run_upsert(self, name, base_name, **ids, **values[field_name])

    def _write_fields(self, catalog):
        flags = {}
        if self._options.has_string_ids:
            flags["string_ids"] = self._write_lines("ids", catalog.ids)
        if self._options.has_attributes:
            fields = derive_fields(catalog.vectors)
            names = np.array(list(fields.tags))
            lines = (",".join(names[row]) for row in np.transpose(list(fields.tags.values())))
            flags["tags"] = self._write_lines("tags", lines)
            np.save(self._input_directory / "price.npy", fields.attributes["price"])
            flags["attribute"] = [
                f"price={self._input_directory / 'price.npy'}",
                f"seller={self._write_lines('seller', fields.attributes['seller'])}",
            ]
        return flags

    def _write_lines(self, name, values):
        path = self._input_directory / f"{name}.txt"
        path.write_text("".join(f"{value}\n" for value in values))
        return path


def list_catalog_requests(dataset):
    """Returns the input of catalog_client.py: each request's kind, vectors and conditions."""
    catalogs = list(dataset.catalogs.values())
    common_ids = set.intersection(*(set(catalog.rows_by_id) for catalog in catalogs))
    # An upsert's rows come last, so many of these ids have their vector in a delta.
    item_ids = [item_id for item_id in catalogs[-1].ids[::-7].tolist() if item_id in common_ids]
    requests = []
    for index in range(REQUESTS_PER_KIND):
        vectors = {space: rows[index].tolist() for space, rows in dataset.queries.items()}
        scores = np.einsum("ij,j->i", catalogs[0].vectors, vectors[catalogs[0].space])
        best_ids = catalogs[0].ids[np.argpartition(-scores, EXCLUDED_ID_COUNT)[:EXCLUDED_ID_COUNT]]
        conditions_by_kind = CONDITIONS_BY_KIND | {
            "exclusions": {"exclude_ids": list(map(str, best_ids))},
            "item": {"item_id": str(item_ids[index * len(item_ids) // (4 * REQUESTS_PER_KIND)])},
        }
        requests += [
            {
                "kind": kind,
                "vectors": {} if kind == "item" else vectors,
                "conditions": conditions | {"return_attributes": ATTRIBUTE_NAMES},
            }
            for kind, conditions in conditions_by_kind.items()
        ]
    return requests
