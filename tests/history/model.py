"""The catalog as a function of the writes. An item is a *key*, which indexes an array of rows."""

import itertools
from dataclasses import dataclass

import lockstep
import numpy as np
from harness import run_lockstep
from harness.binary import format_flags
from lockstep.v1.search_pb2 import AttributeValue
from lockstep.v1.write_pb2 import Change

# Producer p writes only the keys that equal p modulo this, so each key's changes have one order.
PRODUCER_COUNT = 3
SPACES = ("model-a", "model-b", "model-c")
SPACES_BY_ALIAS = {"default": SPACES[:2], "trial": SPACES[2:]}
# Of the changes with a vector. They leave the item without one in the other spaces.
SINGLE_SPACE_FRACTION = 0.2
TAGS = ("half", "tenth", "rare")
TAG_FRACTIONS = (0.5, 0.1, 0.005)
# Each item also has the tag lot=N, for its key divided by this. A search can list a whole lot.
LOT_SIZE = 500
TOPIC_COUNT, TOPIC_SIZE = 4, 500
# `content` indexes Catalog.contents, and is -1 for an absent item. A missing price is NaN, and a
# missing seller -1. `content_sequence` is that of the write that last replaced the item's vectors.
# By space: whether the writes have left it a vector, and the last write that set or removed that.
ROW_TYPE = np.dtype(
    [
        ("content", "i4"),
        ("price", "f4"),
        ("seller", "i4"),
        ("tags", "u1"),
        ("content_sequence", "i4"),
        ("has_vector", "?", len(SPACES)),
        ("vector_sequence", "i4", len(SPACES)),
    ]
)


@dataclass
class Export:
    """By key: the factor on the stored vector, and the last write that its segment includes."""

    space: str
    scales: np.ndarray
    sequences: np.ndarray

    def includes_vectors(self, rows):
        return rows["vector_sequence"][:, SPACES.index(self.space)] <= self.sequences

    def get_scales(self, rows):
        return np.where(self.includes_vectors(rows), self.scales, 1)

    def lacks_vectors(self, rows):
        """Returns a mask of the items that exist, and that the version omits."""
        has_vector = rows["has_vector"][:, SPACES.index(self.space)] | self.includes_vectors(rows)
        return (rows["content"] >= 0) & ~has_vector


def encode_vectors(vectors, space):
    """Spaces differ by a rotation, so a vector of the wrong space gives wrong scores."""
    return np.roll(vectors, SPACES.index(space), axis=-1)


def decode_vector(values, space):
    return np.roll(values, -SPACES.index(space))


def list_tags(bits):
    return [tag for index, tag in enumerate(TAGS) if bits >> index & 1]


def list_item_tags(key, bits):
    return [*list_tags(bits), f"lot={key // LOT_SIZE}"]


def make_attributes(row):
    attributes = {}
    if not np.isnan(row["price"]):
        attributes["price"] = AttributeValue(float_value=row["price"])
    if row["seller"] >= 0:
        attributes["seller"] = AttributeValue(string_value=f"shop {row['seller']}")
    return attributes


class Catalog:
    """The data that does not change during a run."""

    def __init__(self, settings, directory):
        self.id_type, self.item_count = settings.id_type, settings.item_count
        # Each written vector is also in these spaces, as during a documented change of the model.
        self.required_spaces = frozenset()
        self.key_count = self.item_count * 11 // 10
        self.lot_count = -(-self.key_count // LOT_SIZE)
        flags = {"items": self.item_count * 13 // 10, "dimension": settings.dimension}
        flags |= {"output": directory, "distribution": settings.distribution, "seed": settings.seed}
        run_lockstep("generate", *format_flags(flags), "--query-count=10000")
        contents, self.queries, self.calibration_queries = (
            np.load(directory / f"{name}.npy").astype(np.float32)
            for name in ("vectors", "queries", "calibration_queries")
        )
        random = np.random.default_rng(settings.seed)
        # Only writes use the topics, which are unlike the first version's rows.
        deviation = contents.std()
        self.topics = deviation * random.standard_normal((TOPIC_COUNT, settings.dimension), "f4")
        topic_rows = np.repeat(self.topics, TOPIC_SIZE, axis=0)
        topic_rows += 0.3 * deviation * random.standard_normal(topic_rows.shape, "f4")
        self.contents = np.concatenate([contents, topic_rows])
        self.probes = self.contents[:8]
        self.initial_rows = self.draw_rows(random, self.key_count)
        self.initial_rows["content"] = np.arange(self.key_count)
        self.initial_rows["content"][self.item_count :] = -1
        # Most writes and takedowns concern these, so that answers often show them.
        self.hot_keys = np.r_[: 4 * LOT_SIZE, self.item_count : self.item_count + 2 * LOT_SIZE]
        ids = list(map(self.format_id, range(self.key_count)))
        ids = ids if self.id_type == "string" else list(map(int, ids))
        # A put moves an item from its assigned shard to its default shard.
        self.default_shards = np.array(lockstep.get_default_shards(ids, settings.shard_count))
        self.shards = self.default_shards
        if settings.assigned_shards:
            # By the first vector's direction, so that a query's hits are in few shards.
            centers = self.queries[-settings.shard_count :]
            centers = centers - centers.mean(axis=0)
            centers /= np.linalg.norm(centers, axis=1, keepdims=True)
            self.shards = (self.contents[: self.key_count] @ centers.T).argmax(axis=1)

    def draw_rows(self, random, row_count):
        rows = np.zeros(row_count, ROW_TYPE)
        first = len(self.contents) - TOPIC_COUNT * TOPIC_SIZE
        is_topic = random.random(row_count) < 0.3
        rows["content"] = random.integers(
            np.where(is_topic, first, self.item_count), len(self.contents)
        )
        rows["price"] = random.integers(40_000, size=row_count) / 4
        rows["price"][random.random(row_count) < 0.05] = np.nan
        rows["has_vector"] = True
        rows["seller"] = random.integers(-1, 60, row_count)
        rows["tags"] = (random.random((row_count, len(TAGS))) < TAG_FRACTIONS) @ [1, 2, 4]
        return rows

    def format_id(self, key):
        if self.id_type == "string":
            return f"SKU-{key}"
        return str(7 * int(key) + (-5000 if self.id_type == "signed" else 5000))

    def parse_ids(self, ids):
        """Returns the keys of the strings ids, with -1 for one that no item can have."""
        if self.id_type == "string":
            keys = [int(text[4:]) if text[4:].isdigit() else -1 for text in ids]
        else:
            keys = [(int(text) - int(self.format_id(0))) // 7 for text in ids]
        pairs = zip(keys, ids, strict=True)
        is_valid = [
            0 <= key < self.key_count and self.format_id(key) == text for key, text in pairs
        ]
        return np.where(np.array(is_valid, bool), np.array(keys, int), -1)

    def make_vector(self, content, space):
        return {"space": space, "values": encode_vectors(self.contents[content], space).tolist()}

    def draw_change(self, random, key, sequence):
        """Returns a Change of key, and a function that applies it to a copy of the item's row."""
        drawn = self.draw_rows(random, 1)[0]
        drawn["content_sequence"] = drawn["vector_sequence"] = sequence
        if random.random() < SINGLE_SPACE_FRACTION:
            drawn["has_vector"] = np.arange(len(SPACES)) == random.integers(len(SPACES))
            drawn["has_vector"] |= np.isin(SPACES, list(self.required_spaces))
        kind = random.choice(["put", "put", "vector", "price", "price", "seller", "tags", "delete"])
        fields = {"id": self.format_id(key)}
        if kind in ("put", "vector"):
            spaces = itertools.compress(SPACES, drawn["has_vector"])
            fields["vectors"] = [self.make_vector(drawn["content"], space) for space in spaces]

        def update_row(row):
            if kind == "put":
                return drawn
            if kind == "delete":
                row["content"] = -1
            elif row["content"] >= 0:
                vector_names = ["content", "content_sequence", "has_vector", "vector_sequence"]
                for name in vector_names if kind == "vector" else [kind]:
                    row[name] = drawn[name]
            return row

        values = make_attributes(drawn)
        if kind == "put":
            fields |= {"tags": list_item_tags(key, drawn["tags"]), "attributes": values}
            return Change(put=fields), update_row
        if kind == "delete":
            return Change(delete=fields), update_row
        if kind == "tags":
            fields |= {"remove_tags": TAGS, "add_tags": list_tags(drawn["tags"])}
        elif kind in values:
            fields["attributes"] = {kind: values[kind]}
        elif kind != "vector":
            fields["clear_attributes"] = [kind]
        return Change(update=fields), update_row

    def save_export(self, directory, rows, keys, space, scale):
        """Writes the files of the given keys, and returns the flags of `lockstep build`."""

        def save_array(name, array):
            np.save(directory / name, array)
            return directory / f"{name}.npy"

        def save_lines(name, lines):
            (directory / name).write_text("".join(f"{line}\n" for line in lines))
            return directory / name

        rows, ids = rows[keys], list(map(self.format_id, keys))
        tags = (
            ",".join(list_item_tags(key, bits))
            for key, bits in zip(keys.tolist(), rows["tags"].tolist(), strict=True)
        )
        sellers = (f"shop {seller}" if seller >= 0 else '""' for seller in rows["seller"].tolist())
        vectors = encode_vectors(self.contents[rows["content"]], space) * np.float32(scale)
        flags = {
            "space": space,
            "vectors": save_array("vectors", vectors),
            "probes": save_array("probes", encode_vectors(self.probes, space)),
            "queries": save_array("queries", encode_vectors(self.calibration_queries, space)),
            "tags": save_lines("tags.txt", tags),
            "attribute": [
                f"price={save_array('prices', rows['price'])}",
                f"seller:string={save_lines('sellers.txt', sellers)}",
            ],
        }
        if self.id_type == "string":
            return flags | {"string_ids": save_lines("ids.txt", ids)}
        return flags | {"ids": save_array("ids", np.array(list(map(int, ids))))}
