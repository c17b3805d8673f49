# A return to a version forgot its upserts and its predecessor

Found by a tester of the commands. After a rollback that discarded upserts, and a return to them, the next `rollback`
undid them all without `--discard-upserts`. After a rollback and a refresh, the refusal of `rollback --past-upserts`
advised activating the withdrawn version.

**Cause.** Each full activation counted the version's upserts as part of it, and took the replaced version for the one
before its build. Neither holds for a version that was active before.

**Fix.** The rollback target keeps both facts, and a return restores them. A version that returns by another path is
recognized by its upsert log, and all its upserts then count.

**Cost.** After a return, even the last upsert cannot be withdrawn by a plain `rollback`. After a rollback, `gc` keeps one
more version, if it still exists.

**Tests.** `test_return_to_discarded_upserts_protects_them_again` and `WithdrawnVersionIsNotTheVersionBeforeTheBuild`.
