# A version that derived another field dropped written tags

Found by testers of the change log and of the connectors. A put had `topic=adult`. The next version declared `topic` as
derived and lacked the tag, so `none_of` returned the item. A refresh did the same in shards that it did not list.

**Cause.** A version ignored ordinary tags of the fields that it derives, and a vector's tags of the others.

**Fix.** Every version applies each tag that a change names. The leader records in the change which fields its vector
replaces and its `clear_tags` keeps, and checkpoints merge only changes that agree in those.

**Cost.** Such a change grows by the names of the active spaces and their derived fields.

**Test.** `test_tag_writes_keep_their_meaning_when_a_field_changes_its_kind` in tests/test_cluster_schema.py, and
`DerivedTagFieldsTest`.
