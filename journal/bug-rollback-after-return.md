# A return to a version forgot its upserts and its predecessor

Found by a tester of the commands. After a rollback that discarded upserts, and a return to them, the next `rollback`
undid them all without `--discard-upserts`. After a rollback and a refresh, the refusal of `rollback --past-upserts`
advised activating the withdrawn version.

**Cause.** Each full activation counted the version's upserts as part of it, and took the replaced version for the one
before its build. Neither holds for a version that was active before.

**Fix.** The rollback target keeps both facts, and a rollback restores them. A rollout of a version with upserts runs the
check for lost upserts in the other direction too. If the active version lacks a logged change that the new one has, all
upserts of the new one count. After a rollout of a version that the history lists, no version is advised.

**A failed attempt.** Returns were first recognized by shared segments or an equal log. A second tester showed that this
missed held catch-ups, and that it compared counts of different branches, which hid later upserts. It also made `gc`
require a predecessor that it had deleted; that one is now kept only if it exists.

**Cost.** A second comparison in such rollouts. After a return, even the last upsert cannot be withdrawn by a plain `rollback`.

**Tests.** In `tests/test_lost_upserts.py`, from `test_return_to_discarded_upserts_protects_them_again` to
`test_gc_works_after_a_rollback_whose_predecessor_it_has_deleted`; `WithdrawnVersionIsNotTheVersionBeforeTheBuild`.
