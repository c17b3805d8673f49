# Python published a date as a version name of microseconds

**Found by** a tester of the clients, who passed `date.today()` as `version`. It is a regression of
[the fix for enum members](bug-python-enum-values.md).

**Cause.** Flags went through the conversion of attribute values, of which they need only the enum case.

**Fix.** That case is a function of its own. It costs nothing.

**Test.** `test_date_names_a_version_by_its_text` in `tests/test_python_build.py`.
