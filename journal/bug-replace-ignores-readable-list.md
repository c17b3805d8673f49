# `blocklist replace` unblocked a readable list

**Found by** a tester of recovery. The store's last record was damaged, and the table's list was intact. `replace` with an
incomplete file unblocked that list's ids without `--allow-unblock`.

**Cause.** After any loss, the check compared the file with an empty list.

**Fix.** It compares with the table's list if that loads.

**Cost.** None.

**Test.** `tests/test_takedowns.py::test_unreadable_last_update_must_be_replaced`.
