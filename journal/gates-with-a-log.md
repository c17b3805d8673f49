# The gates beside probes and a change log

## Problem

The space check and the content gate guessed two facts: which model made a vector, and which tags a model computes. An edit of whole
products and another model give the same file, so each correction traded a false acceptance for a false refusal. With the change log, a
third fact was missing: two right exports differ by everything that was written between them.

## Decisions

- **The model.** Probes record it. The Ward clustering, the neighbour comparison and the overlap of samples without ids are deleted;
  commit da1723b has them. The median displacement stays, because it sees a shard of another model behind copied probes.
- **Tags.** Each field is judged alone, unless the build declares it as derived. Judging alone had
  [failed before](bug-recomputed-tag-field-exempts-others.md) only because it refused a model's own fields. A fingerprint now lists
  every tag of its sampled rows, so a shuffled field with 2,000 values is found too; before, a tag needed 2% of the items. Tags without
  a name remain one field, and only its frequent tags count, since many rare stable ones would hide a shuffle of the others.
- **Written items are skipped,** from the lowest position of the segments that differ. There is no upper bound, because an export may
  include changes after its position.

## Options for the skipping

| Option | Result |
|---|---|
| Skip every id with any change | After a day of price changes on all items, the gate would compare nothing. So a change of one attribute or tag field covers only that. A put, a delete or a vector covers the item |
| Allow one lost item per logged delete | The leader logs deletes of absent items too, so they would excuse a truncated export |
| Estimate the written share from the sample | 256 rows per shard say little about the rest once most are written |
| Always subtract exactly | Holds every written id in the controller, and reads the metadata of both versions in each rollout |
| Read the log only before a refusal | Extreme rows that a write had repaired would still excuse new ones |
| **Chosen** | Always drop written ids from the samples, which needs memory only for those. Subtract them from the counts, exactly, only before a refusal |

These were compared by argument, and tests/test_gates_after_writes.py has a case for each fault. The exact pass was not timed at 45
million items.

## Limits

An export that lacks items which were put since the active version's position passes. That is also how a bad producer's writes are
repaired, and the gate cannot tell the two apart.

## Text inputs

A tag file is refused if `;` or `|` is more frequent than the comma, and is in half of the tags or joins tags that also occur alone. Any
`;` in a file without commas would have refused one `&amp;` among single tags. A text attribute is refused if it would be numeric
without markers such as `n/a`, formatted numbers, and words on a tenth of the lines (half, for one repeated word). Sizes such as 38, 40, M
and XL, and postal codes with leading zeros, remain strings. Extra empty lines at the end stay an error: a file with a header and an
empty last row would otherwise be read one row off.
