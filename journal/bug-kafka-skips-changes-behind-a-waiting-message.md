# The consumer skipped changes by a schema under which it never wrote them

A tester of the clients found it by reading. While a partition waited for an attribute, a later message's string price was
marked as invalid. It was skipped although a rollout made prices strings before the wait ended.

**Cause.** One validation marked every message of the batch, and marks were final.

**Fix.** Marking ends at the first message that waits, and skips nothing of that message either.

**Cost.** One more validation after a wait.

**Test.** `test_messages_behind_a_waiting_one_are_validated_with_the_new_schema` in tests/test_ingest_kafka.py.

The tester also suspected that joining makes a message invalid that adds a tag after another has removed one. That no
longer holds for an item within the limit (`test_joined_messages_may_replace_a_tag_of_a_full_item`). Sending such a
message alone was tried and dropped: it would only admit additions that take an item beyond the limit.
