"""Tags, attributes and string ids for the versions of a Dataset, and the requests that use them.

A row's tags and attributes are a function of its vector. They therefore differ between versions
wherever the vectors do, and a value from another version is detected. After a write of single
fields, each field is a function of its own source vector.
"""

from dataclasses import dataclass, replace
from random import Random

import numpy as np
from harness import Store
from harness.files import write_lines

REQUESTS_PER_KIND = 100
EXCLUDED_ID_COUNT = 20
QUERY_VECTOR_COUNT = 3
READ_IDS_PER_POOL = 8
SELLER_BIT_COUNT = 9
ATTRIBUTE_NAMES = ["price", "seller"]
# In the order of the arguments of combine_fields.
FIELD_NAMES = ["tags", *ATTRIBUTE_NAMES]
CONDITIONS_BY_KIND = {
    "plain": {},
    "common_tag": {"filter": {"all_of": ["in stock"]}},
    "rare_tag": {"filter": {"any_of": ["rare", "unknown"]}},
    "correlated_tag": {"filter": {"all_of": ["north"]}},
    "range": {
        "filter": {"none_of": ["north"], "ranges": [{"attribute": "price", "min": 20, "max": 45.5}]}
    },
    "group_limit": {"group_limit": {"attribute": "seller", "max_count": 3}},
    "values": {
        "filter": {
            "values": [
                {"attribute": "seller", "any_of": [f"seller-{code}" for code in range(0, 512, 5)]},
                {"attribute": "price", "none_of": list(range(100))},
            ]
        }
    },
    "several_vectors": {
        "filter": {"all_of": ["in stock"]},
        "group_limit": {"attribute": "seller", "max_count": 3},
    },
}
REQUEST_KINDS = [*CONDITIONS_BY_KIND, "exclusions", "item", "get_items"]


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


def list_tags(fields):
    """Returns the list of tag names of each row."""
    names = np.array(list(fields.tags))
    return [names[row].tolist() for row in np.transpose(list(fields.tags.values()))]


def write_field_files(directory, vectors, field_names):
    """Returns the flags of `build` or `write` for the named fields of the rows with vectors."""
    fields, flags = derive_fields(vectors), {"attribute": []}
    if "tags" in field_names:
        flags["tags"] = write_lines(directory / "tags.txt", map(",".join, list_tags(fields)))
    if "price" in field_names:
        np.save(directory / "price.npy", fields.attributes["price"])
        flags["attribute"].append(f"price={directory / 'price.npy'}")
    if "seller" in field_names:
        path = write_lines(directory / "seller.txt", fields.attributes["seller"])
        flags["attribute"].append(f"seller={path}")
    return flags


class FieldStore(Store):
    """Applies the DatasetOptions options, and the probes of its space, to every build.

    Every export precedes all writes. A string id is the id in decimal. Those of 2^63 and above are
    stored as hashes.
    """

    def __init__(self, uri, options, probes):
        super().__init__(uri)
        self._options = options
        self._probes = probes
        self._input_directory = self.path.with_name("inputs")
        self._input_directory.mkdir(exist_ok=True)

    def run_build(self, name, catalog, *arguments, **flags):
        flags |= {"log_position": 0, "probes": self._probes[catalog.space]}
        if self._options.has_attributes:
            flags |= write_field_files(self._input_directory, catalog.vectors, FIELD_NAMES)
        if self._options.has_string_ids:
            flags["string_ids"] = write_lines(self._input_directory / "ids.txt", catalog.ids)
            catalog = replace(catalog, ids=None)
        if self._options.has_hashed_shards:
            catalog = replace(catalog, shards=None)
        return super().run_build(name, catalog, *arguments, **flags)


def list_catalog_requests(dataset):
    """Returns the input of catalog_client.py: each request's kind, vectors and conditions.

    The vectors of one space follow one another in one list.
    """
    catalogs = list(dataset.catalogs.values())
    # Up to half of these ids have a written vector.
    item_ids = dataset.write_plan.updated_ids[: REQUESTS_PER_KIND // 2]
    item_ids += dataset.write_plan.list_unwritten_ids()
    item_ids = [item_id for item_id in item_ids if item_id not in dataset.blocklist_candidates]
    writes = dataset.write_plan.writes.values()
    written_ids = [change.item_id for changes in writes for change in changes]
    id_pools = [written_ids, item_ids, dataset.blocklist_candidates]
    random = Random(0)
    requests = []
    for index in range(REQUESTS_PER_KIND):
        vectors = {space: rows[index].tolist() for space, rows in dataset.queries.items()}
        scores = np.einsum("ij,j->i", catalogs[0].vectors, vectors[catalogs[0].space])
        best_ids = catalogs[0].ids[np.argpartition(-scores, EXCLUDED_ID_COUNT)[:EXCLUDED_ID_COUNT]]
        conditions_by_kind = CONDITIONS_BY_KIND | {
            "exclusions": {"exclude_ids": list(map(str, best_ids))},
            "item": {"item_id": str(item_ids[index])},
        }
        several_vectors = {
            space: np.take(rows, range(index, index + QUERY_VECTOR_COUNT), 0, mode="wrap")
            .ravel()
            .tolist()
            for space, rows in dataset.queries.items()
        }
        requests += [
            {
                "kind": kind,
                "vectors": {"item": {}, "several_vectors": several_vectors}.get(kind, vectors),
                "vector_count": QUERY_VECTOR_COUNT if kind == "several_vectors" else 1,
                "conditions": conditions | {"return_attributes": ATTRIBUTE_NAMES},
            }
            for kind, conditions in conditions_by_kind.items()
        ]
        ids = [
            item_id for pool in id_pools for item_id in random.choices(pool, k=READ_IDS_PER_POOL)
        ]
        conditions = {"ids": list(map(str, ids))}
        requests.append({"kind": "get_items", "vectors": {}, "conditions": conditions})
    return requests
