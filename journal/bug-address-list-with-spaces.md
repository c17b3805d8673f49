# An address list with a space after the comma had no failover

**Found by** a tester of the clients. With `"a:1, b:2"`, every call succeeded until `a` died, and then none did. That held for
the Python clients, `--router-addresses` and `--etcd-endpoints`.

**Cause.** The second host was `" b"`, which never resolves.

**Fix.** The Python clients and the three address flags remove the whitespace around each address.

**Tests.** `test_address_list_with_spaces_fails_over` and `test_spaces_in_an_address_list_are_ignored`.
