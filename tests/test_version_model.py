"""Random builds, writes, refreshes and rollbacks serve what a dictionary of items predicts."""

import random
from dataclasses import dataclass

import lockstep
import numpy as np
import pytest
from harness import run_lockstep
from harness.write_calls import make_vector, write_changes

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
    # Its export, by id: {"vector": a row of Model.vectors, "tags": a tag, "price": a number}.
    items: dict
    # The names of the versions from which it derives, and its own.
    lineage: tuple
    # By shard: how many of the model's writes its export includes.
    write_counts: tuple


class Model:
    def __init__(self, cluster, directory, index, seed):
        run_lockstep("generate", f"--output={directory}", f"--items={2 * ITEM_COUNT}")
        vectors, queries = (np.load(directory / f"{name}.npy") for name in ("vectors", "queries"))
        self.vectors = {"a": vectors, "b": vectors[:, ::-1]}
        self.queries = {"a": queries[:200], "b": queries[:200, ::-1]}
        self.cluster, self.directory, self.index = cluster, directory, index
        self.random = random.Random(seed)
        self.shards = lockstep.get_default_shards(range(ITEM_COUNT), SHARD_COUNT).tolist()
        self.versions = {}
        self.active = self.last_replaced = None
        # By version name: what its rollout replaced.
        self.replaced = {}
        # Each is a dict of the changed fields by id, with None for a deletion.
        self.writes = []
        # Each is a log position, a count of writes and the items.
        self.snapshots = []
        self.replay_count = 0

    def draw_item(self):
        return {
            "vector": self.random.randrange(ITEM_COUNT, 2 * ITEM_COUNT),
            "tags": self.random.choice(TAGS),
            "price": self.random.randrange(3),
        }

    def compute_items(self, version):
        """Returns the version's export with the writes that follow it."""
        items = dict(version.items)
        for index, changes in enumerate(self.writes):
            for item_id, fields in changes.items():
                if index < version.write_counts[self.shards[item_id]]:
                    continue
                if fields is None:
                    items.pop(item_id, None)
                elif item_id in items or len(fields) == 3:
                    items[item_id] = items.get(item_id, {}) | fields
        return items

    def take_snapshot(self):
        position = int(self.cluster.run_command("log-position").stdout)
        self.snapshots.append((position, len(self.writes), self.compute_items(self.active)))

    def draw_export(self):
        return self.random.choice([self.snapshots[-1], self.random.choice(self.snapshots)])

    def run_build(self, space, items, position, *flags):
        name = f"v{len(self.versions)}"
        arrays = {
            "--ids": np.array(list(items), np.uint64),
            "--vectors": self.vectors[space][[item["vector"] for item in items.values()]],
            "--attribute=price": np.array([item["price"] for item in items.values()], np.int64),
        }
        for index, (flag, array) in enumerate(arrays.items()):
            np.save(self.directory / f"input-{index}.npy", array)
            flags += (f"{flag}={self.directory}/input-{index}.npy",)
        tags_path = self.directory / "tags.txt"
        tags_path.write_text("".join(f"{item['tags']}\n" for item in items.values()))
        flags += (f"--tags={tags_path}", f"--space={space}", f"--log-position={position}")
        run_lockstep("build", f"--store={self.cluster.store.uri}", f"--version={name}", *flags)
        return name

    def roll_out_version(self, version):
        self.versions[version.name] = version
        self.cluster.run_command("retire")
        self.cluster.run_command("rollout", version.name)
        self.replaced[version.name] = self.active
        self.active, self.last_replaced = version, self.active
        self.replay_count += self.compute_items(version) != version.items

    def roll_out_export(self, space, position, write_count, items):
        flags = [f"--shards={SHARD_COUNT}"]
        if self.index == "ivf":
            np.save(self.directory / "sample.npy", self.queries[space])
            flags += ["--index=ivf", "--require-index", f"--queries={self.directory}/sample.npy"]
        name = self.run_build(space, items, position, *flags)
        counts = (write_count,) * SHARD_COUNT
        self.roll_out_version(ModelVersion(name, space, items, (name,), counts))

    def run_full_rollout(self):
        space = self.random.choice([self.active.space, "a", "b"])
        self.roll_out_export(space, *self.draw_export())

    def run_refresh(self):
        base, (position, write_count, export) = self.active, self.draw_export()
        shards = self.random.sample(range(SHARD_COUNT), 2)
        rows = {key: item for key, item in export.items() if self.shards[key] in shards}
        items = {key: item for key, item in base.items.items() if self.shards[key] not in shards}
        flags = [f"--base={base.name}", "--refresh-shards=" + ",".join(map(str, shards))]
        name = self.run_build(base.space, rows, position, *flags)
        counts = [write_count if n in shards else old for n, old in enumerate(base.write_counts)]
        lineage = (*base.lineage, name)
        self.roll_out_version(ModelVersion(name, base.space, items | rows, lineage, tuple(counts)))

    def format_change(self, item_id, fields):
        change = {"id": str(item_id)}
        if fields is None:
            return {"delete": change}
        if "vector" in fields:
            row = fields["vector"]
            change["vectors"] = [make_vector(space, self.vectors[space][row]) for space in "ab"]
        if "price" in fields:
            change["attributes"] = {"price": fields["price"]}
        if len(fields) == 3:
            return {"put": change | {"tags": [fields["tags"]]}}
        if "tags" in fields:
            change |= {"clear_tags": True, "add_tags": [fields["tags"]]}
        return {"update": change}

    def run_write(self):
        ids = self.random.sample(CHANGED_IDS, self.random.choice([2, 30, 1200]))
        fields = self.random.sample(["vector", "tags", "price"], self.random.randint(1, 3))
        changes = {item_id: {field: self.draw_item()[field] for field in fields} for item_id in ids}
        changes |= dict.fromkeys(ids[::4])
        entries = [self.format_change(*entry) for entry in changes.items()]
        for start in range(0, len(entries), 200):
            write_changes(self.cluster, *entries[start : start + 200])
        self.writes.append(changes)

    def run_rollback(self):
        name = self.random.choice([self.active.name, self.random.choice(self.active.lineage)])
        target = self.replaced[name]
        if name == self.active.name and target and name not in self.last_replaced.lineage:
            target = self.last_replaced
        # gc keeps no target of a version that has left the active lineage.
        if target and (self.cluster.store.path / "manifests" / f"{target.name}.json").exists():
            self.cluster.run_command("rollback", f"--from={name}")
            self.active, self.last_replaced = target, self.active

    def run_gc(self):
        self.cluster.run_command("gc", f"--store={self.cluster.store.uri}", "--min-age=0s")
        # The log now reaches back only to the exports of the versions that gc keeps.
        oldest_position = self.cluster.get_status()["active"]["export_log_position"]
        self.snapshots = [entry for entry in self.snapshots if entry[0] >= oldest_position]

    def check_active_version(self, client):
        active = self.active
        assert self.cluster.get_status()["active"]["item_count"] == len(active.items)
        expected_items = self.compute_items(active)
        query = np.ascontiguousarray(self.queries[active.space][0])
        for tag in TAGS:
            options = {"filter": lockstep.TagFilter(all_of=[tag]), "return_attributes": ["price"]}
            answer = client.search(query, len(CHANGED_IDS), space=active.space, **options)
            expected_ids = [key for key, item in expected_items.items() if item["tags"] == tag]
            assert (answer.version, sorted(answer.ids)) == (active.name, sorted(expected_ids))
            items = [expected_items[item_id] for item_id in answer.ids.tolist()]
            assert answer.attributes["price"].tolist() == [item["price"] for item in items]
            vectors = self.vectors[active.space][[item["vector"] for item in items]]
            np.testing.assert_allclose(answer.scores, vectors @ query, atol=1e-4)


@pytest.mark.parametrize(("index", "seed"), [("exact", 1), ("ivf", 2), ("ivf", 3)])
def test_random_sequence_of_versions(start_cluster, tmp_path, index, seed):
    cluster = start_cluster(nodes=1, replicas=1, routers=1)
    model = Model(cluster, tmp_path, index, seed)
    items = {row: {"vector": row, "tags": "fixed", "price": 0} for row in range(ITEM_COUNT)}
    model.roll_out_export("a", 0, 0, items | {row: model.draw_item() for row in CHANGED_IDS})
    for space, vectors in model.vectors.items():
        cluster.run_command(
            "space", "create", space, f"--dimension={vectors.shape[1]}", "--unverified"
        )
    weights = {
        model.run_write: 5,
        model.run_full_rollout: 2,
        model.run_refresh: 2,
        model.run_rollback: 2,
        model.run_gc: 1,
    }
    with lockstep.Client([cluster.routers[0].grpc_address], timeout_s=30) as client:
        for step in model.random.choices(list(weights), weights.values(), k=STEP_COUNT):
            print(f"seed {seed}: {step.__name__} on {model.active.name}")
            model.take_snapshot()
            step()
            model.check_active_version(client)
    assert model.replay_count > 0
