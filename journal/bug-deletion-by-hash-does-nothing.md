# With string ids, a deletion by an answer's integer id did nothing

Found by a tester who ran a shop's day. `Delete(answer.ids[0])` succeeded and the item stayed, and `get_items` called the
hit absent.

**Cause.** The number is the hash of the item's string, and was hashed again as a string.

**Fix.** Python and the JSON reader mark an id that was given as a number, and the leader refuses one from 2^63 on if the
ids are strings. `GetItems` fails if an id spells the hash of an item.

That left the hash as text, which is how JSON prints it, so a JavaScript client's deletion still did nothing. The router
now reads the items of such ids from each active version, and sets the same mark on those that are hashes. A write's
digest omits the mark, because a repetition may find other items.

| Option | Why not |
|---|---|
| Apply the change to the item with that hash | The item would have two names in the log, whose checkpoints order changes only within one name |
| Refuse every text that is a number from 2^63 on | It refuses real ids, such as random 64-bit numbers in a catalog of strings |
| Print the strings in JSON's `ids` | Protobuf's parsers could not read the answer, and gRPC clients would still have the hash |

The first attempt submitted the read without `ValidateCall`, and the router crashed.

**Cost.** With string ids, a change other than a put whose id is a number from 2^63 on takes one read for each 1,000 ids
and each alias. A first form failed the write with that read, and a tester showed that a query overload then stopped the whole stream of a shop with
64-bit numbers as string ids. The write now goes on unmarked (`test_write_of_a_20_digit_string_id_needs_no_node`). Other writes read nothing. A put of a hash still
creates an item, and a hash passes while an active version has integer ids or the router has not seen the item yet.

**Tests.** In tests/test_cluster_schema.py: `test_hash_of_a_string_id_is_not_taken_for_another_string`,
`test_deletion_by_a_hash_as_text_is_applied_or_refused` and
`test_hash_as_text_is_refused_and_a_string_id_of_20_digits_is_not`.
