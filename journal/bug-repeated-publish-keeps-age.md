# A repeated `publish` did not renew the age of its version

**Found by** a review of `gc`, which could delete a version just after `--step publish` had reported it as published.

**Cause.** Without a plan, that step only read the manifest. Every other build writes it again.

**Fix.** It publishes the stored manifest again, which costs two writes.

**Test.** `test_repeated_publish_renews_the_age_of_the_version`.
