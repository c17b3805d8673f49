# The documented upsert job failed when it was retried

Found by a tester of a shop's pipeline. The job takes its base from the active version. Retried after its rollout, it
failed with "already exists with different content".

**Cause.** The version was then its own base.

**Fix.** Such a build uses the base of the stored version, so equal input repeats it and other input is still refused.

**Test.** `test_job_may_be_retried_with_its_own_version_as_the_base` in tests/test_build_values.py.
