# A refresh of assigned shards changed items of other shards

Found by a tester of the log, in two forms.

**A relisted item vanished.** An item of shard 0 was deleted and put again, and then belonged to shard 3. A refresh of shard 0 rightly lacked it, and removed it. Every id
that a refresh dropped took the refresh's position, which hid the put. The builder now reads the log for the dropped ids. One that was put or deleted since the old row's
export keeps the old position, so the log alone decides its state. Updates alone do not count, because they would bring the item back without the row's fields.

**Removed items returned.** A refresh with a low `--log-position` dropped some ids. Their position lowered `absent_log_position` of their hash shards, which applies to
all absent ids, so puts that a full build had repaired applied again. The low position now stays with the dropped ids, and `dropped_log_position` tells `gc` and the leader
how far back the version needs the log.

**Cost.** A refresh of assigned shards that drops ids reads the log. It no longer removes an item that was put since the previous export: a checkpoint does not keep the
deletion before a put, so a replacement cannot be told from a relisting. Release 0.4.0 cannot read a manifest with the new field, which only such a low position sets.

**Test.** `test_refresh_of_assigned_shards_changes_no_item_of_other_shards`.
