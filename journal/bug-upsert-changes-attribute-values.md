# An upsert stored other attribute values than it was given

Found by a tester of builds. The Parquet directory `day=2027-01-08` became the string "1799366400000000" where the base
has strings, and the integer 20000001 became 20000000 in a `float32` attribute.

**Cause.** `lockstep-parquet` converted directory names without knowing the base's type. The builder tested the rounding
of integers only against `float64`.

**Fix.** `lockstep-parquet` also passes the names unconverted, as `NAME:if-string=FILE`, and the builder chooses by the
base's type. An integer column that the stored float type would round is an error.

**Cost.** One more temporary file per such column.

**Test.** `test_partition_value_takes_the_type_of_the_base` and `test_upsert_does_not_round_an_integer_to_float32`.
