"""The writes of a Dataset, by name, and the files from which writer.py sends them.

Each kind of write changes a fixed set of ids again and again, so the nodes' memory for changes is
bounded in a run of any length.
"""

import json
from dataclasses import dataclass, field

import numpy as np
from harness.binary import format_flags

from faults.catalog_fields import (
    FIELD_NAMES,
    derive_fields,
    list_tags,
    write_field_files,
    write_lines,
)
from faults.workload import FIELD_WRITES, ROW_WRITES, SPACES, STREAM_WRITES, WRITES_FILE

# These are fractions of the items. The row writes have two sets of ids, each of ROW_FRACTION.
ROW_FRACTION = 0.0675
SMALL_ROW_FRACTION = 0.02
FIELD_FRACTION = 0.01
STREAM_FRACTION = 0.01
CHANGES_PER_STREAM_WRITE = 8
# Of an id or a field in a node.
FIELD_BYTES = 64
# Of the states that the stream has superseded in the last 5 s, over all shards.
SNAPSHOT_BYTES = 1 << 20


@dataclass(frozen=True)
class Change:
    # A key of a change in POST /v1/write. An update with vectors creates an absent item.
    operation: str
    item_id: int
    # By space.
    vectors: dict = field(default_factory=dict)
    # By field name: the vector from which derive_fields computes the value.
    field_sources: dict = field(default_factory=dict)


class WritePlan:
    """draw_vectors(row_count) returns the vectors of new items, by space."""

    def __init__(self, options, catalogs, random, draw_vectors):
        self._options = options
        self._random = random
        self._draw_vectors = draw_vectors
        self._field_names = FIELD_NAMES if options.has_attributes else []
        self._unused_ids = random.permutation(catalogs[0].ids).tolist()
        self._common_ids = set.intersection(*(set(catalog.rows_by_id) for catalog in catalogs))
        # By name: a list of Changes.
        self.writes = {}
        # Ids that the stream changes, and that always have a vector in every version.
        self.updated_ids = self._take_common_ids(STREAM_FRACTION / 2)
        self._draw_stream()
        self._draw_row_writes()
        if options.has_attributes:
            self._draw_field_writes()

    def list_unwritten_ids(self):
        return [item_id for item_id in self._unused_ids if item_id in self._common_ids]

    def estimate_shard_bytes(self):
        """The memory of one replica's changes: two copies of each written item, and snapshots."""
        item_count = len({change.item_id for changes in self.writes.values() for change in changes})
        row_bytes = 4 * self._options.dimension + FIELD_BYTES * (1 + len(self._field_names))
        return (2 * item_count * row_bytes + SNAPSHOT_BYTES) // self._options.shard_count

    def write_files(self, directory, probes):
        """WRITES_FILE has each write's HTTP body, or its flags for `lockstep write`."""
        entries = {}
        for name, changes in self.writes.items():
            if name in STREAM_WRITES:
                entries[name] = {
                    "changes": list(map(format_change, changes)),
                    "probes": [
                        {"space": space, "values": rows.ravel().tolist()}
                        for space, rows in probes.items()
                    ],
                }
            else:
                entries[name] = self._write_inputs(directory / "inputs" / name, changes, probes)
        (directory / WRITES_FILE).write_text(json.dumps(entries))

    def _take_ids(self, fraction):
        """Returns ids of the first versions that no other kind of write has."""
        count = int(fraction * self._options.item_count)
        ids, self._unused_ids = self._unused_ids[:count], self._unused_ids[count:]
        return ids

    def _take_common_ids(self, fraction):
        return [item_id for item_id in self._take_ids(fraction) if item_id in self._common_ids]

    def _draw_new_ids(self, count):
        return self._random.integers(2**62, 2**64, count, dtype=np.uint64).tolist()

    def _draw_changes(self, operation, ids, field_names, has_vectors=True):
        vectors = self._draw_vectors(len(ids))
        return [
            Change(
                operation,
                item_id,
                {space: vectors[space][row] for space in SPACES if has_vectors},
                dict.fromkeys(field_names, vectors[SPACES[0]][row]),
            )
            for row, item_id in enumerate(ids)
        ]

    def _draw_stream(self):
        deleted_ids = self._take_ids(STREAM_FRACTION / 4)
        deleted_ids += self._draw_new_ids(len(deleted_ids))
        # The operation, its ids, its fields, and whether it has vectors.
        kinds = [
            ("put", self.updated_ids, self._field_names, True),
            ("update", self.updated_ids, [], True),
            ("put", deleted_ids, self._field_names, True),
            ("delete", deleted_ids, [], False),
            *(
                ("update", self.updated_ids + deleted_ids, [field_name], False)
                for field_name in self._field_names
            ),
        ]
        for name in STREAM_WRITES:
            self.writes[name] = []
            for index in self._random.integers(len(kinds), size=CHANGES_PER_STREAM_WRITE):
                operation, ids, *content = kinds[index]
                item_id = ids[self._random.integers(len(ids))]
                self.writes[name] += self._draw_changes(operation, [item_id], *content)

    def _draw_row_writes(self):
        """Each replaces, adds and deletes items. The next but one restores the deleted ids."""
        fraction = SMALL_ROW_FRACTION if self._options.has_small_writes else ROW_FRACTION
        for names in (ROW_WRITES[0::2], ROW_WRITES[1::2]):
            replaced_ids, deleted_ids = self._take_ids(fraction / 3), self._take_ids(fraction / 3)
            added_ids = self._draw_new_ids(len(deleted_ids))
            for name in names:
                changes = self._draw_changes("update", replaced_ids + added_ids, self._field_names)
                self._add_command(name, changes, deleted_ids)
                added_ids, deleted_ids = deleted_ids, added_ids

    def _draw_field_writes(self):
        """Each changes the same items, so a later one has to keep the earlier ones' values."""
        ids = self._take_common_ids(FIELD_FRACTION)
        for name in FIELD_WRITES:
            if name == "vectors":
                self._add_command(name, self._draw_changes("update", ids, []))
            else:
                self.writes[name] = self._draw_changes("update", ids, [name], has_vectors=False)

    def _add_command(self, name, changes, deleted_ids=()):
        """A file has one space, so NAME-SPACE needs add-NAME-SPACE for each other space."""
        for space in SPACES:
            vectors = [(change, {space: change.vectors[space]}) for change in changes]
            self.writes[f"{name}-{space}"] = [
                *(Change("update", old.item_id, new, old.field_sources) for old, new in vectors),
                *(Change("delete", item_id) for item_id in deleted_ids),
            ]
            self.writes[f"add-{name}-{space}"] = [
                Change("add_vector", old.item_id, new) for old, new in vectors
            ]

    def _write_inputs(self, directory, changes, probes):
        directory.mkdir(parents=True)
        rows = [change for change in changes if change.operation != "delete"]
        id_flag = "string_ids" if self._options.has_string_ids else "ids"
        flags = {id_flag: [change.item_id for change in rows]}
        if deleted_ids := [change.item_id for change in changes if change.operation == "delete"]:
            flags["delete_ids"] = deleted_ids
        for flag, ids in flags.items():
            if self._options.has_string_ids:
                flags[flag] = write_lines(directory / f"{flag}.txt", ids)
            else:
                flags[flag] = directory / f"{flag}.npy"
                np.save(flags[flag], np.array(ids, np.uint64))
        for space in rows[0].vectors:
            flags |= {"space": space, "add_vectors": rows[0].operation == "add_vector"}
            arrays = {"vectors": [row.vectors[space] for row in rows], "probes": probes[space]}
            for flag, array in arrays.items():
                flags[flag] = directory / f"{flag}.npy"
                np.save(flags[flag], array)
        if field_names := list(rows[0].field_sources):
            sources = np.array([row.field_sources[field_names[0]] for row in rows])
            flags |= write_field_files(directory, sources, field_names) | {"clear_missing": True}
        return format_flags(flags)


def format_change(change):
    """Returns the JSON of a put, an update or a delete."""
    body = {"id": str(change.item_id)}
    if change.vectors:
        body["vectors"] = [
            {"space": space, "values": vector.tolist()} for space, vector in change.vectors.items()
        ]
    for name, source in change.field_sources.items():
        fields = derive_fields(source[np.newaxis])
        if name != "tags":
            body.setdefault("attributes", {})[name] = fields.attributes[name][0].item()
        elif change.operation == "put":
            body["tags"] = list_tags(fields)[0]
        else:
            body |= {"clear_tags": True, "add_tags": list_tags(fields)[0]}
    return {change.operation: body}
