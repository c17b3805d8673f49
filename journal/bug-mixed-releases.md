# Processes of the previous release missed tags and takedowns (W13)

**Found by** a tester of upgrades, between 0.1.0 and 0.2.0. Reading the changes since 0.2.0 showed the same two kinds of fault.

**Cause.** 0.3.0 keeps variation selectors in tags and string ids, but wrote `exact` versions in format 2, whose readers strip them from
a request: `none_of` returned the tagged items. A router of 0.2.0 confirms a list that its running calls ignore, and does not match a
negative or large integer with its string. A node of 0.2.0 drops its list during a removal.

**Fix.** Every new manifest has format 3, so the rollout is refused with the names of the old processes. An old router confirms only once
its older calls have ended, and never an id that it would have to convert. An old node covers no absent router.

**Cost.** Versions built by 0.3.0 wait for the end of the upgrade, as its `ivf` versions already did. A leader of 0.2.0 keeps that release's
rules, so controllers are upgraded first.

**Tests.** `test_previous_nodes_get_no_version_whose_tags_they_would_miss`, and the two `PreviousRelease` cases of `BlocklistConfirmationsTest`.
