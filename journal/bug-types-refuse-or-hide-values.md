# A version's types refused or hid values

Found by testers of the schema.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| A refresh with the price 9.5 was refused after an export of whole prices | A refresh keeps its base's types | Its segments store fractions as written ones are stored. The manifest says so, and the schema gains `float64` | `test_refresh_of_whole_prices_takes_an_exported_fraction` |
| A named previous or held version answered without a written value or item | Nodes dropped what the types cannot hold | A replica records the position, its replies carry it, and the router fails the request | `test_named_previous_version_has_every_write_or_fails` |
| A `float32` range passed written integers outside it | It included all values up to the rounded bound | It includes the exact range, and the rounded bounds themselves | `test_filter_on_float32_tells_written_integers_apart` |
| An export without a negative id made the writes of such ids invalid | Its ids were inferred as unsigned | A full build keeps an active version's signed ids | `test_export_without_a_negative_id_keeps_signed_ids` |

A flag in the routing table could not fix the second: a read can follow its write before any table arrives.

**Cost.** A named version fails as a whole, although it may lack one value. Earlier releases cannot read a manifest with fractions. A value that equals the rounded bound still passes, because
an exported one stands for every number that rounds to it.

## Still open: a rollback to unsigned ids

A version that was built with unsigned ids serves no negative id, so those writes are refused as `SCHEMA_MISMATCH` while it is active. Two designs were worked out, and neither was built:

- Replicas take both signs, and the routing table labels the answers. With string ids active, the log can hold both -42 and 2^64 - 42, and one of them would be answered under the other's id.
  That turns a refusal into a wrong answer.
- The table gives the version signed ids if all of its own fit. That is sound, but the id type is part of a replica's identity, so the rollback would wait for a replay. The refreshes of that version, their
  pending items and the gates would also have to follow the table instead of the manifest.

From strings to integers no fix exists: an answer's `ids` cannot express the id.
