# `rollback --from "" --past-upserts` withdrew whatever was active

**Found by** a tester of the clients, with an empty shell variable: the command exited with 0, and undid a good version.

**Cause.** The request sends no name as an empty one.

**Fix.** The C++ and Python clients refuse an empty name. The other commands have separate methods with and without a
name, and refused it already. It costs nothing.

**Test.** `test_rollback_from_an_empty_name_withdraws_nothing` in `tests/test_command_guards.py`.
