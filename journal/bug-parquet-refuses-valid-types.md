# Parquet ids of `decimal32` or `decimal64`, and tag parts of only nulls, were refused

**Found by** a tester of the clients. Id 19 was "out of bounds". A part whose tag column had only nulls, which pandas
types as `double`, had the wrong type.

**Cause.** pyarrow 24 fails the cast of those decimals to `uint64`. `write_tags` checked the type of a part without values.

**Fix.** The decimals are cast to `decimal128` first. A tag column may have any type in a part where it has no value.

**Cost.** Such a part is read twice.

**Tests.** `test_narrow_decimal_ids` and `test_tag_part_without_values_may_have_any_type` in
`tests/test_python_parquet.py`.
