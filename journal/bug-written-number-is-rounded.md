# A written 19.99 failed `min=19.99`, and integers were rounded

Found by testers of the connectors and of the clients. `lockstep write` rounded to the active version's float32, and
Python widened a float32, so a float64 version had 19.989999771. A write of 2^53 + 1 to a float64 attribute was rounded
silently, as was 16777217 in a build that declared float32.

**Cause.** Clients converted to one version's type before the log. The leader never compared an integer with its rounded
form, and the build did so only for an undeclared type.

**Fix.** The log gets a number as the file has it, and a float32 means its shortest decimal, also in bounds and builds. An
integer that no type of the attribute holds exactly is refused.

**Cost.** `lockstep write` reads a numeric attribute file up to three times.

**Test.** `test_written_float32_means_its_shortest_decimal` and `test_narrow_float_type_serves_written_integers` in
tests/test_cluster_schema.py, and `test_declared_float_type_does_not_round_an_integer` in tests/test_build_values.py.
