# Python confirmed a takedown that a 0.2.0 cluster did not apply

**Found by** a tester of the clients. `block_ids(["-82"])` returned, and a 0.2.0 cluster of integer ids kept serving the
item. So did a decimal string from 2^63 on.

**Cause.** [An earlier fix](bug-python-refuses-decimal-ids.md) let such strings pass, and sent them only as strings.
Release 0.2.0 applies those only to string ids.

**Fix.** As the command does, the client sends the id in the type of each resident version.

**Cost.** One `GetStatus` for a call with such strings.

**Test.** `test_decimal_string_from_python_blocks_an_id_in_the_previous_release`.
