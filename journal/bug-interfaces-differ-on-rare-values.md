# Four values meant different things in different interfaces

**Found by** a tester of the clients.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| The Kafka consumer skipped a put whose attribute was `""` | Only the clients and files took that as missing | The JSON reader does too | `test_json_takes_empty_strings_and_large_integers_as_python_does` |
| In JSON, an integer from 2^63 on was stored rounded | The reader made it a float | It is the string of its digits, as in Python and builds | The same |
| A `Values` condition from a float32 array missed the items written from it | `tolist` widened 19.99 before its type was seen | The container's type is read first | `test_values_of_a_float32_array_mean_their_shortest_decimals` |
| `blocklist remove 007` unblocked `"7"` while versions of both id types were resident | The text also named the integer 7, which is the id of `"7"` | With string ids resident, a removal takes only canonical integers. An addition still blocks both, because the text is ambiguous | `test_removal_of_a_padded_string_keeps_the_takedown_of_its_number` |
