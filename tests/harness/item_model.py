"""A model of the catalog under writes, its exports, and a comparison with all served items."""

import tempfile
from dataclasses import dataclass, field, replace
from pathlib import Path

import lockstep
import numpy as np
from lockstep.v1.admin_pb2 import CreateSpaceRequest

from harness.admin import call_admin_service
from harness.binary import format_flags, run_lockstep
from harness.search import call_search_service, make_request

DIMENSION = 16
SHARD_COUNT = 6
SPACES = ("model-a", "model-b")
MAX_K = 10_000
QUERY = np.random.default_rng(0).standard_normal(DIMENSION, dtype=np.float32)


def encode_content(content, space):
    """Returns the vector of the integer content. Items have the same neighbours in both spaces."""
    vector = np.random.default_rng([1, content]).standard_normal(DIMENSION, dtype=np.float32)
    return np.roll(vector, SPACES.index(space))


def make_probes(space):
    return np.array([encode_content(10**9 + index, space) for index in range(8)])


def format_vectors(content, spaces):
    return [{"space": name, "values": encode_content(content, name).tolist()} for name in spaces]


def make_put(item_id, content, spaces=SPACES[:1], price=1.0, tags=("stock=yes",)):
    item = {"id": str(item_id), "vectors": format_vectors(content, spaces), "tags": list(tags)}
    return {"put": item | {"attributes": {"price": price}}}


def make_update(item_id, content=None, spaces=SPACES[:1], price=None, **fields):
    if content is not None:
        fields["vectors"] = format_vectors(content, spaces)
    if price is not None:
        fields["attributes"] = {"price": price}
    return {"update": {"id": str(item_id), **fields}}


def make_add_vector(item_id, content, space):
    return {"add_vector": {"id": str(item_id), "vector": format_vectors(content, [space])[0]}}


def make_delete(item_id):
    return {"delete": {"id": str(item_id)}}


@dataclass(frozen=True)
class Item:
    # By space.
    vectors: dict = field(default_factory=dict)
    tags: frozenset = frozenset()
    price: float | None = None


def read_vectors(vectors):
    return {vector["space"]: np.array(vector["values"], np.float32) for vector in vectors}


@dataclass
class ItemModel:
    """The items, by the id that a change names, after the changes up to log_position."""

    items: dict
    has_string_ids: bool = False
    log_position: int = 0

    def copy(self):
        return replace(self, items=dict(self.items))

    def apply_changes(self, changes):
        for change in changes:
            [(operation, fields)] = change.items()
            item = self.items.get(fields["id"])
            if operation == "delete":
                self.items.pop(fields["id"], None)
            elif operation == "add_vector":
                if item:
                    vectors = item.vectors | read_vectors([fields["vector"]])
                    self.items[fields["id"]] = replace(item, vectors=vectors)
            elif operation == "put" or item or fields.get("create_if_absent"):
                item = item if item and operation == "update" else Item()
                kept_tags = item.tags - set(fields.get("remove_tags", []))
                self.items[fields["id"]] = Item(
                    read_vectors(fields.get("vectors", [])) or item.vectors,
                    kept_tags | set(fields.get("add_tags", fields.get("tags", []))),
                    fields.get("attributes", {}).get("price", item.price),
                )

    def write_changes(self, cluster, *changes, router=None, wait_until_visible=True):
        """Sends one write, and applies it to this model."""
        spaces = {
            vector["space"]
            for change in changes
            for fields in change.values()
            for vector in fields.get("vectors", [fields["vector"]] if "vector" in fields else [])
        }
        probes = [{"space": name, "values": make_probes(name).ravel().tolist()} for name in spaces]
        body = {"changes": changes, "probes": probes, "wait_until_visible": wait_until_visible}
        response = (router or cluster.routers[0]).request_http("POST", "/v1/write", json=body)
        if not response.ok:
            raise WriteError(response.text)
        assert not response.json().get("errors"), response.text
        self.apply_changes(changes)
        self.log_position = int(response.json()["log_position"])

    def get_hash_shards(self):
        ids = list(self.items) if self.has_string_ids else list(map(int, self.items))
        return dict(zip(self.items, lockstep.get_default_shards(ids, SHARD_COUNT), strict=True))

    def build_export(
        self, store, name, space=SPACES[0], assignment=None, price_type=np.float32, **flags
    ):
        """Builds a version at log_position. assignment has the shard of each id.

        flags are those of `lockstep build`. With refresh_shards, only their items are exported.
        """
        ids = list(self.items)
        if "refresh_shards" in flags:
            shards = assignment or self.get_hash_shards()
            ids = [item_id for item_id in ids if shards[item_id] in flags["refresh_shards"]]
            flags["refresh_shards"] = ",".join(map(str, flags["refresh_shards"]))
        else:
            flags = {"shards": SHARD_COUNT, "tag_field": "stock"} | flags
        items = [self.items[item_id] for item_id in ids]
        with tempfile.TemporaryDirectory() as directory:

            def save_array(stem, array):
                np.save(Path(directory, stem), array)
                return Path(directory, f"{stem}.npy")

            def save_lines(stem, lines):
                Path(directory, stem).write_text("".join(f"{line}\n" for line in lines))
                return Path(directory, stem)

            prices = np.array([item.price for item in items], price_type)
            flags = {
                "store": store.uri,
                "version": name,
                "space": space,
                "log_position": self.log_position,
                "probes": save_array("probes", make_probes(space)),
                "vectors": save_array("vectors", np.array([item.vectors[space] for item in items])),
                "tags": save_lines("tags.txt", [",".join(sorted(item.tags)) for item in items]),
                "attribute": f"price={save_array('prices', prices)}",
            } | flags
            if self.has_string_ids:
                flags["string_ids"] = save_lines("ids.txt", ids)
            else:
                flags["ids"] = save_array("ids", np.array(list(map(int, ids)), np.uint64))
            if assignment:
                shards = np.array([assignment[item_id] for item_id in ids])
                flags["shard_assignment"] = save_array("shards", shards)
            if flags.get("index") == "ivf":
                queries = np.random.default_rng(2).standard_normal((1000, DIMENSION), np.float32)
                flags["queries"] = save_array("queries", queries)
            run_lockstep("build", *format_flags(flags), environment=store.environment)

    def check_listing(self, response, tag=None):
        """Asserts that a response of list_items has exactly the items with tag, or all."""
        ids = list(response.string_ids if self.has_string_ids else map(str, response.ids))
        expected_ids = [
            item_id
            for item_id, item in self.items.items()
            if response.space in item.vectors and tag in (None, *item.tags)
        ]
        assert len(ids) == len(set(ids)), "an id is repeated"
        assert not set(ids) ^ set(expected_ids), f"ids differ at {response.log_position}"
        items = [self.items[item_id] for item_id in ids]
        scores = [item.vectors[response.space] @ QUERY for item in items]
        np.testing.assert_allclose(response.scores, scores, atol=1e-4)
        for prices in response.attributes:
            values = np.array(prices.floats or prices.doubles)
            values[list(prices.missing_indexes)] = np.nan
            expected_values = np.array([item.price for item in items], float)
            np.testing.assert_allclose(values, expected_values, rtol=1e-6)

    def check_cluster(self, cluster, version, space=SPACES[0], routers=None):
        """Asserts that version answers in space with exactly the model's vectors and fields."""
        tags = {tag for item in self.items.values() for tag in item.tags} | {"stock=no"}
        for router in routers or cluster.routers:
            for tag in [*tags, None] if len(self.items) <= MAX_K else tags:
                fields = {"filter": {"all_of": [tag]}} if tag else {}
                response = list_items(router, space, min_log_position=self.log_position, **fields)
                assert (response.version, len(response.attributes)) == (version, 1)
                self.check_listing(response, tag)


class WriteError(Exception):
    """Has the body of the response."""


def list_items(router, space=SPACES[0], **fields):
    request = make_request(QUERY, MAX_K, space, return_attributes=["price"], **fields)
    return call_search_service(router, "Search", request)


def make_item_model(item_count=1200, has_string_ids=False):
    """Item r has the content r in both spaces, and the id r or SKU-r."""
    items = {
        f"SKU-{row}" if has_string_ids else str(row): Item(
            {space: encode_content(row, space) for space in SPACES},
            frozenset(["stock=yes"] if item_count <= MAX_K else [f"lot-{row % 4}"]),
            row % 50 + 0.99,
        )
        for row in range(item_count)
    }
    return ItemModel(items, has_string_ids)


def create_space(cluster, space):
    probe_values = make_probes(space).ravel().tolist()
    request = CreateSpaceRequest(name=space, dimension=DIMENSION, probe_values=probe_values)
    request.header.request_id = f"create-{space}"
    call_admin_service(cluster, "CreateSpace", request)


def draw_changes(model, random, change_count, spaces=SPACES[:1]):
    """Returns changes of all kinds, whose ids are mostly those of the model's items."""
    ids = list(model.items)
    changes = []
    for kind in random.integers(6, size=change_count):
        item_id, content = ids[random.integers(len(ids))], int(random.integers(10**6, 10**9))
        price = float(random.integers(50)) + 0.5
        new_id = f"SKU-{content}" if model.has_string_ids else content
        changes.append(
            [
                make_put(new_id, content, spaces, price),
                make_put(item_id, content, spaces, price),
                make_update(item_id, content, spaces),
                make_update(item_id, price=price),
                make_update(item_id, add_tags=["stock=no"], remove_tags=["stock=yes"]),
                make_delete(item_id),
            ][kind]
        )
    return changes
