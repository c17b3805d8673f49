# The new cluster retired a version that clients of the old one used

**Found by** a tester of the operator's tools. A client of the previous space that moved 30 s after the new cluster was
ready got `FAILED_PRECONDITION`.

**Cause.** The retention had expired, and the new cluster saw no query, because the clients had not moved yet.

**Fix.** `migrate` gives a previous version of another space no earliest retirement. It stays until `retire`, the next
rollout or its `--max-retain`. Waiting for the new cluster's first query would not do: clients move at different times.

**Cost.** Its memory stays in use until then, so the upgrade guide has a `retire` step.

**Test.** `test_previous_space_stays_while_its_clients_use_the_old_cluster`.
