"""Random builds, upserts, refreshes and rollbacks serve what a dictionary of items predicts."""

import random
from dataclasses import dataclass, replace

import lockstep
import numpy as np
import pytest
from harness import run_lockstep

STEP_COUNT = 30
SHARD_COUNT = 4
ITEM_COUNT = 20_000
# Only these ids change, so that items are often changed twice, or deleted and added again.
CHANGED_IDS = range(1500)
TAGS = ["red", "green", "blue"]


@dataclass(frozen=True)
class ModelVersion:
    name: str
    space: str
    # By id: {"vector": a row of the generated vectors, "tags": a tag, "price": a number}.
    items: dict
    # (id, field, old value, space) for each change of the upserts since its full build.
    changes: frozenset = frozenset()

    def get_value(self, item_id, field):
        """The field None is the presence of the item."""
        item = self.items.get(item_id)
        return item is not None if field is None else (item or {}).get(field)


class Model:
    def __init__(self, cluster, directory, layout, seed):
        run_lockstep("generate", f"--output={directory}", f"--items={2 * ITEM_COUNT}")
        vectors, queries = (np.load(directory / f"{name}.npy") for name in ("vectors", "queries"))
        self.vectors = {"a": vectors, "b": vectors[:, ::-1]}
        self.queries = {"a": queries[:200], "b": queries[:200, ::-1]}
        self.cluster, self.directory, self.layout = cluster, directory, layout
        self.random = random.Random(seed)
        self.build_count = 0
        self.active = self.full_target = self.upsert_target = None
        self.earlier_changes = frozenset()
        self.snapshots = []
        self.refusal_count = 0

    def draw_item(self):
        return {
            "vector": self.random.randrange(ITEM_COUNT, 2 * ITEM_COUNT),
            "tags": self.random.choice(TAGS),
            "price": self.random.randrange(3),
        }

    def run_build(self, space, items, fields, *flags):
        name = f"v{self.build_count}"
        self.build_count += 1
        paths = {field: self.directory / f"input-{field}.npy" for field in ["ids", *fields]}
        columns = {field: [item[field] for item in items.values()] for field in fields}
        np.save(paths["ids"], np.array(list(items), np.uint64))
        if "vector" in fields:
            np.save(paths["vector"], self.vectors[space][columns["vector"]])
            flags += (f"--vectors={paths['vector']}", f"--space={space}")
        if "price" in fields:
            np.save(paths["price"], np.array(columns["price"], np.int64))
            flags += (f"--attribute=price={paths['price']}",)
        if "tags" in fields:
            (self.directory / "tags.txt").write_text("".join(f"{tag}\n" for tag in columns["tags"]))
            flags += (f"--tags={self.directory / 'tags.txt'}",)
        store_flag = f"--store={self.cluster.store.uri}"
        run_lockstep("build", store_flag, f"--version={name}", f"--ids={paths['ids']}", *flags)
        return name

    def build_full_version(self, space, items):
        flags = [f"--shards={SHARD_COUNT}"]
        if self.layout != "exact":
            np.save(self.directory / "sample.npy", self.queries[space])
            flags += ["--index=ivf", "--require-index", f"--sharding={self.layout}"]
            flags += [f"--queries={self.directory / 'sample.npy'}"]
        name = self.run_build(space, items, ["vector", "tags", "price"], *flags)
        return ModelVersion(name, space, items)

    def undoes_upserts(self, version):
        def has_old_value(holder, item_id, field, old_value, space):
            is_comparable = field != "vector" or holder.space == space
            return is_comparable and holder.get_value(item_id, field) == old_value

        return any(
            has_old_value(version, *change) and not has_old_value(self.active, *change)
            for change in self.earlier_changes | self.active.changes
        )

    def activate_full_version(self, version):
        self.earlier_changes |= self.active.changes
        self.active, self.full_target, self.upsert_target = version, self.active, None

    def roll_out_full_version(self, version):
        self.cluster.run_command("retire")
        arguments = ["rollout", version.name]
        if self.undoes_upserts(version):
            error = self.cluster.run_command(*arguments, expected_status=1).stderr
            assert "--discard-upserts" in error
            self.refusal_count += 1
            if self.random.random() < 0.7:
                return
            arguments.append("--discard-upserts")
        self.cluster.run_command(*arguments)
        self.activate_full_version(version)

    def draw_export(self):
        return self.random.choice([self.active, self.random.choice(self.snapshots)]).items

    def run_full_rollout(self):
        space = self.random.choice([self.active.space, "a", "b"])
        self.roll_out_full_version(self.build_full_version(space, self.draw_export()))

    def run_refresh(self):
        base, export = self.active, self.draw_export()
        shards = self.random.sample(range(SHARD_COUNT), 2)
        if self.layout == "cells":
            # Only the builder knows the shard of an item, so the input is a whole catalog.
            shards, rows, items = shards if export is base.items else range(SHARD_COUNT), export, {}
        else:
            is_listed = np.isin(lockstep.get_default_shards(range(ITEM_COUNT), SHARD_COUNT), shards)
            rows = {item_id: item for item_id, item in export.items() if is_listed[item_id]}
            items = {
                item_id: item for item_id, item in base.items.items() if not is_listed[item_id]
            }
        flags = [f"--base={base.name}", "--refresh-shards=" + ",".join(map(str, shards))]
        name = self.run_build(base.space, rows, ["vector", "tags", "price"], *flags)
        self.roll_out_full_version(replace(base, name=name, items=items | rows))

    def run_upsert(self):
        base = self.active
        ids = self.random.sample(CHANGED_IDS, self.random.choice([2, 30, 1200]))
        fields = self.random.sample(["vector", "tags", "price"], self.random.randint(1, 3))
        deleted_ids = [item_id for item_id in ids[::4] if item_id in base.items]
        rows = {
            item_id: base.items.get(item_id, {})
            | {field: self.draw_item()[field] for field in fields}
            for item_id in ids
            if item_id not in deleted_ids and (item_id in base.items or len(fields) == 3)
        }
        np.save(self.directory / "deleted.npy", np.array(deleted_ids, np.uint64))
        flags = [f"--base={base.name}", "--upsert", f"--delete-ids={self.directory}/deleted.npy"]
        items = {key: item for key, item in (base.items | rows).items() if key not in deleted_ids}
        version = ModelVersion(self.run_build(base.space, rows, fields, *flags), base.space, items)
        changes = {
            (item_id, field, old_value, base.space)
            for item_id in ids
            for field in (None, "vector", "tags", "price")
            if (old_value := base.get_value(item_id, field)) is not None
            and old_value != version.get_value(item_id, field)
        }
        self.cluster.run_command("rollout", version.name)
        self.active, self.upsert_target = replace(version, changes=base.changes | changes), base

    def run_rollback(self):
        arguments = ["rollback", f"--from={self.active.name}"]
        if self.upsert_target and self.random.random() < 0.7:
            self.cluster.run_command(*arguments)
            self.active, self.upsert_target = self.upsert_target, self.active
        elif self.full_target:
            self.cluster.run_command(*arguments, "--past-upserts", "--discard-upserts")
            self.activate_full_version(self.full_target)

    def run_gc(self):
        self.cluster.run_command("gc", f"--store={self.cluster.store.uri}", "--min-age=0s")

    def check_active_version(self, client):
        active = self.active
        assert self.cluster.get_status()["active"]["item_count"] == len(active.items)
        query = np.ascontiguousarray(self.queries[active.space][0])
        for tag in TAGS:
            options = {"filter": lockstep.TagFilter(all_of=[tag]), "return_attributes": ["price"]}
            answer = client.search(query, len(CHANGED_IDS), space=active.space, **options)
            expected_ids = [key for key, item in active.items.items() if item["tags"] == tag]
            assert (answer.version, sorted(answer.ids)) == (active.name, sorted(expected_ids))
            items = [active.items[item_id] for item_id in answer.ids.tolist()]
            assert answer.attributes["price"].tolist() == [item["price"] for item in items]
            vectors = self.vectors[active.space][[item["vector"] for item in items]]
            np.testing.assert_allclose(answer.scores, vectors @ query, atol=1e-4)


@pytest.mark.parametrize(("layout", "seed"), [("exact", 1), ("hash", 2), ("cells", 3)])
def test_random_sequence_of_versions(start_cluster, tmp_path, layout, seed):
    cluster = start_cluster(nodes=1, replicas=1, routers=1)
    model = Model(cluster, tmp_path, layout, seed)
    items = {row: {"vector": row, "tags": "fixed", "price": 0} for row in range(ITEM_COUNT)}
    model.active = model.build_full_version(
        "a", items | {row: model.draw_item() for row in CHANGED_IDS}
    )
    cluster.run_command("rollout", model.active.name)
    weights = {
        model.run_upsert: 5,
        model.run_full_rollout: 2,
        model.run_refresh: 2,
        model.run_rollback: 2,
        model.run_gc: 1,
    }
    with lockstep.Client([cluster.routers[0].grpc_address], timeout_s=30) as client:
        for step in model.random.choices(list(weights), weights.values(), k=STEP_COUNT):
            print(f"seed {seed}: {step.__name__} on {model.active.name}")
            model.snapshots.append(model.active)
            step()
            model.check_active_version(client)
    assert model.refusal_count > 0
