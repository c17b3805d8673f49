# The schema belongs to the cluster

**Problem.** The leader validated writes against the resident versions, and a rollout replayed the log to check its
types. Testers showed five ways to lose acknowledged data with plain commands: builds infer their types, so two exports
of one catalog differ as soon as one has only whole prices. Nothing checked a rollback or an activation, and a write
could pass between a rollout's check and its staging.

## Where the schema lives

`LogState.schema` is a fold over the entries that the log had already: tables, declarations and changes. We first meant
to add schema commands to the entries. Deriving it needs none, cannot disagree with the table, and gives old logs a
schema for free. A checkpoint without one gets it from its table. The schema has the position that it includes, because
an older leader copies unknown fields from one checkpoint to the next.

## 9.5 in an int64 version

| Option | Why not |
|---|---|
| Refuse the rollback | This is the ordinary case, at the worst moment. |
| Infer `float64` for whole numbers | Published versions keep `int64`, and 64-bit ids in attributes need it. |
| Convert the column when the version loads | A resident version would have to change its type under running queries, on all nodes at once. Integers above 2^53 would be rounded. |
| **A longer encoding** | Chosen. |

Values are byte strings in the order of their numbers. A fraction is the 8 bytes of its floor, and then its float64, so
it sorts between two integers. Stored segments stay as they are, and no process needs to know about it in advance. A
block of changed values, or a compacted segment, takes the layout of strings when it gets such a value.

Float columns store float64 already, so they keep a written integer unrounded. A range then includes its bound both
rounded and as given. No value of the type lies between the two, so exported rows pass as before.

## Checking in log order

For each attribute and type, and each integer id type, the fold keeps the last change that the type cannot hold. Whether
a version fits is then a comparison with its export position, cheap enough for every step of the controller and for the
writer's lock. A rollout no longer replays the log for this, except for changes from before an upgrade.

An entry that changes the versions holds no writes. The writer checks its activation against the durable state, and
afterwards validates the queued writes again. That delays writes by one commit at each staging, activation and abort.
Mixing both in one entry would have needed a second, tentative schema.

The summary is conservative in two ways. It counts a value that a later write has replaced, and it uses the lowest export
position of a version's shards. A version with the active one's type and no older export is therefore always accepted;
without that, every refresh after `--drop-unfit-changes` was refused.

## Derived tag fields

Applying every named tag in every version was not enough. `clear_tags` and a new vector remove tags without naming them,
so their effect depended on what a version derives. The leader now writes the active versions' derived fields into such
a change, which costs a few bytes plus the names of the spaces and fields. Puts and attribute updates have none.

## Limits

A version with integer ids cannot serve other ids, nor a numeric column text. After a rollback to such a version those
writes are refused as `SCHEMA_MISMATCH`, which is better than acknowledging what no answer has. A refresh keeps its base's
types, so its build refuses an export with 9.5 for an `int64` base; that takes a full build.
