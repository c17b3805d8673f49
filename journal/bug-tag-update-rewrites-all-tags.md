# A tag update rewrote all tags of its item

Found by testers of the memory limits, in two forms. 50,000 updates of an item with 9,998 tags delayed the log by 32 s on every node. One write that added
`sale` to 200,000 items with 40 tags each needed over 300 MiB on a node, and was refused under a limit of 268 MiB, although its indexed result is 25 KB.

**Cause.** The versioned column of tags held a changed row's whole list, so each update read, sorted, hashed and stored all of it.

**Fix.** The column holds only the difference from the tags that the row's segment stores: a sorted list of added and removed names. An update reads
only the tags that it names and those of the fields that it clears, by binary search, and writes nothing if it changes nothing. A filter is evaluated on the
stored tags, and corrected for the rows whose difference has one of its terms. A compaction rebases the differences that arrived while it ran.
Items without a vector use the same encoding, which takes 8 bytes per tag besides the name, in place of 32. Admission counts the same bytes.

The write of `sale` is now applied, with a peak of 168 MiB on 134 MiB of segments.

| Option | Outcome |
|---|---|
| Keep an item's decoded tags until the entry is committed | Not built. It helps one large entry, and neither a stream nor the memory. |
| Version the rows of each tag | Not built. Its updates take logarithmic time, but readers need a versioned dictionary, and a second order to list a row's tags. |
| A difference per row | Chosen. |

**What remains.** An update copies the row's difference until a compaction indexes it, and a change of a vector or a `clear_tags` reads all tags of its item.
The limit on an item's tags bounds both.

**Cost.** A row that has lost a tag of an `any_of` list, and gained none, is looked up in each tag of that list. For a `clear_tags`, see bug-cleared-tags-exceed-memory.md.

**Tests.** `test_work_of_a_tag_update_does_not_grow_with_the_tags_of_its_item`, `test_one_tag_for_every_item_is_applied_if_its_indexed_result_fits`,
`LiveShardTest.TagUpdateTakesNoMemoryForTheIndexedTagsOfItsItem`, `LiveShardTest.ReplacedRowsOfABufferKeepNoTags`, and `LiveShardModelTest` for the answers.
