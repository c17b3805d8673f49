"""Versions and aliases with different schemas serve every acknowledged change whole.

LOCKSTEP_SCHEMA_MODEL_SEEDS=N runs the long form: N seeds of 120 steps each. It also runs each
seed with `ivf` on three nodes.
"""

import copy
import os
import random
import threading
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass, field, replace

import lockstep
import numpy as np
import pytest
from harness import make_catalog
from harness.binary import BINARY
from harness.write_calls import make_vector, send_write

SEED_COUNT = int(os.environ.get("LOCKSTEP_SCHEMA_MODEL_SEEDS", "0"))
STEP_COUNT = 120 if SEED_COUNT else 40
ITEM_COUNT = 300
SHARD_COUNT = 3
VECTORS = make_catalog(ITEM_COUNT).vectors
# `ivf` needs this many more rows. No change names them, and no price range includes them.
PADDING_IDS = list(map(str, range(10**6, 10**6 + 20_000)))
PADDING_PRICE = 10**5
SPACES = {"default": "a", "trial": "b"}
CHANGED_IDS = [*map(str, range(12)), "1000", "1001", "-5", "sku"]
STREAM_IDS = list(map(str, range(100, 110)))
ID_TYPES = ["unsigned", "signed", "string"]
DTYPES = {"int64": np.int64, "float32": np.float32, "float64": np.float64}


@dataclass
class Item:
    tags: set
    attributes: dict


@dataclass(frozen=True)
class Version:
    name: str
    alias: str
    id_type: str
    attribute_types: dict
    derived_fields: frozenset
    has_assigned_shards: bool
    items: dict
    # By hash shard: the number of acknowledged changes that its export includes.
    change_counts: tuple


@dataclass
class Alias:
    active: Version | None = None
    held: Version | None = None
    activated: list = field(default_factory=list)


def get_id_type(item_id):
    """Returns the narrowest one that has item_id."""
    if not item_id.lstrip("-").isdigit():
        return "string"
    return "signed" if item_id.startswith("-") else "unsigned"


def fits_id_type(item_id, id_type):
    return ID_TYPES.index(get_id_type(item_id)) <= ID_TYPES.index(id_type)


def convert_value(value, value_type):
    """Returns what a column of value_type serves, or None if it cannot hold the value."""
    if value_type == "string":
        return None if isinstance(value, float) else str(value)
    if isinstance(value, str):
        return int(value) if value.isdigit() else None
    return value


def can_hold_change(version, change):
    ((operation, fields),) = change.items()
    types = version.attribute_types
    return (operation != "put" or fits_id_type(fields["id"], version.id_type)) and all(
        convert_value(value, types[name]) is not None
        for name, value in fields.get("attributes", {}).items()
        if name in types
    )


def describe_kind(change):
    """Changes with one result need the same of the schema."""
    ((operation, fields),) = change.items()
    value_types = {name: type(value) for name, value in fields.get("attributes", {}).items()}
    has_vector_tags = any("tags" in vector for vector in fields.get("vectors", ()))
    return str((operation, get_id_type(fields["id"]), list(fields), value_types, has_vector_tags))


def get_field(tag):
    return tag.partition("=")[0]


def apply_change(items, change, space, derived_fields):
    ((operation, fields),) = change.items()
    if operation == "put":
        items[fields["id"]] = Item(set(fields["tags"]), {})
    if operation == "delete":
        items.pop(fields["id"], None)
    if (item := items.get(fields["id"])) is None:
        return
    item.attributes |= fields.get("attributes", {})
    vector_tags = set()
    replaced_fields = set(fields.get("clear_tag_fields", ()))
    if fields.get("clear_tags"):
        item.tags = {tag for tag in item.tags if get_field(tag) in derived_fields}
    for vector in fields.get("vectors", ()) if operation == "update" else ():
        if vector["space"] == space:
            vector_tags = set(vector.get("tags", ()))
            replaced_fields |= derived_fields | set(map(get_field, vector_tags))
    item.tags = {tag for tag in item.tags if get_field(tag) not in replaced_fields}
    item.tags |= vector_tags | set(fields.get("add_tags", ()))


class Model:
    def __init__(self, cluster, client, seed, index):
        self.cluster, self.client, self.index = cluster, client, index
        self.padding_vectors = make_catalog(len(PADDING_IDS), dimension=VECTORS.shape[1]).vectors
        self.random = random.Random(seed)
        self.aliases = {name: Alias() for name in SPACES}
        self.version_count = 0
        # Held during a write, so that `changes` has the order of the log.
        self.lock = threading.Lock()
        # Each is a change, and the derived fields of the active versions by alias.
        self.changes = []
        self.log_position = 0
        self.exports = []

    def list_active_versions(self):
        return [alias.active for alias in self.aliases.values() if alias.active]

    def write_change(self, change):
        """Returns the error, or None."""
        with self.lock:
            response = send_write(self.cluster.routers[0], {"changes": [change]})
            if response.errors:
                return response.errors[0]
            active_versions = self.list_active_versions()
            self.changes.append((change, {v.alias: v.derived_fields for v in active_versions}))
            self.log_position = response.log_position
            return None

    def run_stream(self, stop_event):
        """Writes fractions, which no command may refuse or drop."""
        count = 0
        while not stop_event.wait(0.01):
            count += 1
            fields = {"id": STREAM_IDS[count % 10], "attributes": {"price": count + 0.5}}
            assert self.write_change({"update": fields}) is None

    def list_replayed_changes(self, version):
        for index, (change, derived_fields) in enumerate(self.changes):
            item_id = next(iter(change.values()))["id"]
            if index >= version.change_counts[self.get_shard(version, item_id)]:
                yield change, derived_fields.get(version.alias, version.derived_fields)

    def get_shard(self, version, item_id):
        if len(set(version.change_counts)) == 1 or not fits_id_type(item_id, version.id_type):
            return 0
        ids = [item_id if version.id_type == "string" else int(item_id)]
        return int(lockstep.get_default_shards(ids, SHARD_COUNT)[0])

    def compute_items(self, version):
        items = copy.deepcopy(version.items)
        for change, derived_fields in self.list_replayed_changes(version):
            apply_change(items, change, SPACES[version.alias], derived_fields)
        types = version.attribute_types
        for item in items.values():
            values = item.attributes.items()
            item.attributes = {k: convert_value(v, types[k]) for k, v in values if k in types}
        return items

    def check_versions(self):
        with self.lock:
            position = self.log_position
            expected_items = [(v, self.compute_items(v)) for v in self.list_active_versions()]
            for version, items in expected_items:
                ids = [key for key in CHANGED_IDS + STREAM_IDS if key in items or key.isdigit()]
                answer = self.client.get_items(ids, alias=version.alias, min_log_position=position)
                assert answer.version == version.name
                served = {
                    item.id: Item(set(item.tags), dict(item.attributes))
                    for item in answer.items
                    if item.state == lockstep.ItemState.LIVE
                }
                assert served == {key: items[key] for key in ids if key in items}
                self.check_price_range(version, items)
            self.exports.append((position, len(self.changes), expected_items[0][1]))

    def check_price_range(self, version, items):
        low = self.random.choice([3, 3.5, 9.25])
        answer = self.client.search(
            VECTORS[0],
            1000,
            space=SPACES[version.alias],
            filter=lockstep.TagFilter(ranges=[lockstep.Range("price", min=low, max=low + 6)]),
            min_log_position=self.log_position,
        )
        prices = {key: item.attributes.get("price", -1) for key, item in items.items()}
        expected_ids = {key for key, price in prices.items() if low <= price <= low + 6}
        assert set(answer.string_ids or map(str, answer.ids.tolist())) == expected_ids

    def list_padding_rows(self, version, refresh_shards):
        if self.index != "ivf":
            return []
        if refresh_shards is None or version.has_assigned_shards:
            return list(range(len(PADDING_IDS)))
        ids = PADDING_IDS if version.id_type == "string" else list(map(int, PADDING_IDS))
        shards = lockstep.get_default_shards(ids, SHARD_COUNT)
        return np.flatnonzero(np.isin(shards, refresh_shards)).tolist()

    def build_version(self, version, items, position, **options):
        vectors = VECTORS[[int(key) % ITEM_COUNT if key.isdigit() else 0 for key in items]]
        rows = self.list_padding_rows(version, options.get("refresh_shards"))
        if version.has_assigned_shards:
            shards = [self.random.randrange(SHARD_COUNT) for _ in items]
            options["shard_assignment"] = shards + [row % SHARD_COUNT for row in rows]
        padding = {PADDING_IDS[row]: Item(set(), {"price": PADDING_PRICE}) for row in rows}
        items = items | self.convert_export(version, padding)
        if self.index == "ivf" and "base" not in options:
            queries = self.padding_vectors[:200]
            options |= {"index": "ivf", "queries": queries, "require_index": True}
        attributes = {}
        for name, value_type in version.attribute_types.items():
            values = [item.attributes[name] for item in items.values()]
            dtype = DTYPES.get(value_type)
            attributes[name] = np.array(values, dtype) if dtype else values
        lockstep.build_version(
            self.cluster.store.uri,
            version.name,
            SPACES[version.alias],
            np.concatenate([vectors, self.padding_vectors[rows]]),
            ids=list(items if version.id_type == "string" else map(int, items)),
            attributes=attributes,
            tags=[sorted(item.tags) for item in items.values()],
            derived_tag_fields=version.derived_fields,
            log_position=position,
            binary=BINARY,
            **options,
        )

    def convert_export(self, version, items):
        """Returns the items as an export with the types of version has them."""
        defaults = {"price": 1, "size": 40, "brand": "acme"}
        exported = {}
        for key, item in items.items():
            attributes = {}
            for name, value_type in version.attribute_types.items():
                value = convert_value(item.attributes.get(name, defaults[name]), value_type) or 1
                attributes[name] = int(value) if value_type == "int64" else value
            if fits_id_type(key, version.id_type):
                exported[key] = Item(set(item.tags), attributes)
        return exported

    def make_name(self):
        self.version_count += 1
        return f"v{self.version_count}"

    def build_full_version(self, alias, export, price_types=tuple(DTYPES)):
        position, change_count, items = export
        choose = self.random.choice
        types = {"price": choose(price_types), "size": choose(["int64", "string"])}
        id_type = choose(ID_TYPES)
        if id_type == "unsigned" and "signed" in [v.id_type for v in self.list_active_versions()]:
            id_type = "signed"
        version = Version(
            self.make_name(),
            alias,
            id_type,
            types | choose([{}, {"brand": "string"}]),
            frozenset(choose([[], ["topic"]])),
            choose([False, True]),
            {},
            (change_count,) * SHARD_COUNT,
        )
        items = dict(items)
        if version.id_type == "signed":
            items["-1"] = Item(set(), {})
        items = self.convert_export(version, items)
        if choose([False, True]):
            for item in items.values():
                item.tags = {tag for tag in item.tags if get_field(tag) != "color"}
        self.build_version(version, items, position, shard_count=SHARD_COUNT)
        return replace(version, items=items)

    def has_conflict(self, version):
        """Returns whether a write, or the writes of another alias, have no form in version."""
        start = min(version.change_counts)
        if not all(can_hold_change(version, change) for change, _ in self.changes[start:]):
            return True
        active_versions = self.list_active_versions()
        return any(other.alias != version.alias for other in active_versions) and any(
            all(can_hold_change(other, change) for other in active_versions)
            and not can_hold_change(version, change)
            for change in [
                {"put": {"id": "-5"}},
                {"put": {"id": "sku"}},
                {"update": {"attributes": {"size": "XL"}}},
            ]
        )

    def run_version_command(self, version, *arguments):
        """Returns whether the command succeeded. Only a conflict may refuse it."""
        result = self.cluster.run_command(*arguments, expected_status=None)
        if result.returncode != 0:
            assert "cannot apply the write" in result.stderr and self.has_conflict(version)
        return result.returncode == 0

    def record_activation(self, version):
        alias = self.aliases[version.alias]
        with self.lock:
            alias.active, alias.held = version, None
        alias.activated.append(version)

    def roll_out_version(self, version, is_held=False):
        flags = [f"--alias={version.alias}", "--accept-content-change", *["--hold"] * is_held]
        if not self.run_version_command(version, "rollout", version.name, "--force", *flags):
            return
        if is_held:
            self.aliases[version.alias].held = version
        else:
            self.record_activation(version)

    def draw_export(self):
        return self.random.choice(self.exports[-3:])

    def run_rollout(self, alias_name):
        version = self.build_full_version(alias_name, self.draw_export())
        self.roll_out_version(version, is_held=self.random.random() < 0.5)

    def run_refresh(self, alias_name):
        base = self.aliases[alias_name].active
        if base is None:
            return
        position, change_count, items = self.draw_export()
        shard = self.random.randrange(SHARD_COUNT)
        if change_count <= max(base.change_counts):
            return
        # Such a refresh moves items between all shards.
        shards = list(range(SHARD_COUNT)) if base.has_assigned_shards else [shard]
        counts = [change_count if i in shards else old for i, old in enumerate(base.change_counts)]
        derived_fields = base.derived_fields | frozenset(self.random.choice([[], ["topic"]]))
        version = replace(
            base, name=self.make_name(), change_counts=tuple(counts), derived_fields=derived_fields
        )
        items = self.convert_export(version, items)
        items = {key: item for key, item in items.items() if self.get_shard(version, key) in shards}
        self.build_version(version, items, position, base=base.name, refresh_shards=shards)
        kept = {k: v for k, v in base.items.items() if self.get_shard(version, k) not in shards}
        self.roll_out_version(replace(version, items=kept | items))

    def run_rollback(self, alias_name):
        alias = self.aliases[alias_name]
        targets = [version for version in alias.activated[-4:] if version is not alias.active]
        if targets:
            target = self.random.choice(targets)
            if self.run_version_command(target, "rollback", "--to", target.name):
                self.record_activation(target)

    def end_hold(self, alias_name):
        held = self.aliases[alias_name].held
        if self.random.random() < 0.6 and self.run_version_command(held, "activate", held.name):
            self.record_activation(held)
            return
        self.cluster.run_command("abort", held.name)
        self.aliases[alias_name].held = None

    def draw_change(self):
        choose = self.random.choice
        item_id = choose(CHANGED_IDS)
        topic = f"topic={choose('xyz')}"
        vectors = [make_vector(space, VECTORS[0]) for space in SPACES.values()]
        attributes = choose([{"price": choose([4, 3.5, 9.25])}, {"size": choose([42, "43", "XL"])}])
        put = {"vectors": vectors, "tags": [topic, "color=red"], "attributes": attributes}
        operation, fields = choose(
            [
                ("put", put),
                ("delete", {}),
                ("update", {"attributes": attributes}),
                ("update", {"attributes": {"brand": choose("pq")}}),
                ("update", {"clear_tag_fields": ["topic", "color"], "add_tags": [topic]}),
                ("update", {"clear_tags": True}),
                ("update", {"vectors": vectors}),
                ("update", {"vectors": [vectors[0] | {"tags": [topic]}, vectors[1]]}),
            ]
        )
        return {operation: {"id": item_id, **fields}}

    def run_writes(self):
        """A change that was valid stays so, unless an active version cannot hold it."""
        for _ in range(4):
            change = self.draw_change()
            error = self.write_change(change)
            if not all(can_hold_change(version, change) for version in self.list_active_versions()):
                assert error is not None, change
            elif error is not None:
                kinds = {describe_kind(earlier) for earlier, _ in self.changes}
                assert describe_kind(change) not in kinds, error


def run_model(model):
    for space in SPACES.values():
        dimension_flag = f"--dimension={VECTORS.shape[1]}"
        model.cluster.run_command("space", "create", space, dimension_flag, "--unverified")
    items = {
        str(row): Item({"topic=x", "color=blue"}, {"price": row % 20}) for row in range(ITEM_COUNT)
    }
    model.roll_out_version(model.build_full_version("default", (0, 0, items), ["float64"]))
    model.check_versions()
    stop_event = threading.Event()
    with ThreadPoolExecutor(1) as executor:
        stream = executor.submit(model.run_stream, stop_event)
        try:
            for _ in range(STEP_COUNT):
                alias = model.random.choice(["default", "default", "trial"])
                step = model.random.choice(
                    [model.end_hold]
                    if model.aliases[alias].held
                    else [model.run_rollout] * 2 + [model.run_refresh, model.run_rollback]
                )
                print(f"{step.__name__} in alias {alias}")
                step(alias)
                model.run_writes()
                model.check_versions()
        finally:
            stop_event.set()
        stream.result()


@pytest.mark.slow
@pytest.mark.parametrize("seed", range(SEED_COUNT or 2))
@pytest.mark.parametrize("index", ["exact", "ivf"] if SEED_COUNT else ["exact"])
def test_random_schemas_keep_every_write(start_cluster, seed, index):
    node_count, replica_count = (3, 2) if index == "ivf" else (1, 1)
    cluster = start_cluster(nodes=node_count, replicas=replica_count, routers=1)
    with lockstep.Client([cluster.routers[0].grpc_address], timeout_s=30) as client:
        model = Model(cluster, client, seed, index)
        run_model(model)
    assert len(model.aliases["default"].activated) > 2
