# A cleared tag returned in a new space, and replicas disagreed about it

**Found by** a tester of the schema, on the day that written tags of derived fields began to be kept.

**How it showed.** `add_tags topic=adult` and `clear_tags` under a version in which `topic` is ordinary, then a rollout
in another space that derives `topic`. The tag was back. After a checkpoint, a node with a new disk lacked it.

**Cause.** A change records the derived fields of the active spaces only. In any other space, `clear_tags` kept the
version's own derived fields, while compaction assumed that it cleared all fields but the recorded ones.

**Fix.** `clear_tags` also records the fields that are ordinary, and every version clears those. Compaction drops a tag
only if it is unnamed or in such a field, so it assumes nothing about future versions, also for older changes.

| Rejected option | Why |
|---|---|
| Clear every field that no active version derives | It erases the tags that a new model's export or `add_vector` brings. |
| Ignore ordinary writes to a field that the new space derives | It drops acknowledged tags. |
| Record all ordinary fields | There can be 4,096, in every such change. |

**Cost.** Up to 512 bytes of names in each `clear_tags`. Beyond that, and for changes from before this release, a cleared
tag can still return in such a version, but on all replicas alike. A checkpoint keeps an item's distinct added tags of
the unrecorded fields.

**Tests.** `test_cleared_tag_stays_cleared_in_a_new_space_that_derives_its_field`, and the model of
`CompactionTest`, whose version now derives a field.

## The names multiplied a large write

A tester of this fix wrote the tags of 3.7M items in a catalog with 50 fields. The 75 MB write became an entry of 2.25 GiB, which no process can read,
and the outage outlasted a restart. A write now records at most 16 MiB of names; its further changes behave like those beyond 512 bytes. The leader also
refuses a write above 1.75 GiB after validation, a limit that no test reaches. Recording the names once per entry would remove both
limits, and needs a new format for checkpoints. Test: `test_names_of_tag_fields_do_not_multiply_the_size_of_a_write`.
