# Python could not list every blocked id

**Found by** a tester of the clients.

| Fault | Cause | Fix | Test |
|---|---|---|---|
| `list_blocked_ids` omitted negative and large ids that were blocked as decimal strings | It read only the list's integers | It adds those strings | `test_decimal_string_blocks_an_integer_id` |
| A list of over 64 MiB raised `OverloadedError` | The channel's receive limit | The channel has none; the servers bound their responses | `test_response_above_64_mib_is_received` |
