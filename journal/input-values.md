# One path for each kind of value

## Problem

Values changed without an error. Integers above 2^53 were rounded in five places, timestamps had one unit in Parquet and
another in NumPy, and the normalization of tags was also applied to ids and attribute values. Each input route had its
own conversion.

## Numbers

Text attributes, `--range` and JSON use `ParseNumber`. Python and Parquet write exact text, and leave the decision to the
builder.

| Option | Result |
|---|---|
| Try `int64`, then `double` | The old way: `9007199254740993.0` fails the first and is rounded by the second |
| Always parse as `long double` | Exact for 64-bit integers, but a fraction is rounded twice on its way to `float64` |
| **`double`, and `long double` from 2^53 on** | Chosen |

An exponent above 2^53, as in a spreadsheet's `1.23457E+18`, shows that the writer has rounded. It is refused as an id or
an `int64` value. As a bound it counts as written.

pandas, polars and Arrow give NumPy floats for integers with a null, so such a column is read element by element. Trying
their types showed another fault: a chunked Arrow dictionary gives NumPy a real value in place of a null.

## Text

Ids and values lose only the whitespace and byte order marks around a line. Python and Parquet quote every field, so an id
with outer whitespace is refused and not trimmed. Keeping it would be exact too, but `blocklist add` trims its arguments,
and could then not name the item.

Unquoting every line that looks quoted would change the id `"a"` in a plain text file, so the extension `.csv` decides.

Tags stay normalized, because a zero-width space in `none_of` must not expose an item. Only joiners, variation selectors
and emoji tags now survive, and only in tags with a visible non-ASCII character, where they select a glyph.

Stored tags of 0.2.0 have lost those code points, so after the upgrade a `none_of` that had them excluded nothing.

- Always falling back to the stripped name lets the flag of Scotland match the plain black flag in new versions too.
- A marker in the segment is lost or wrong as soon as an upsert merges old and new rows.
- A manifest field is refused by processes of 0.2.0.

So a full build sets `SampleSet.tags_keep_selectors`, which upserts, refreshes and rebuilds inherit. Without it, a node
matches both forms of each filter tag. String ids have no such fallback: it would need routers and the blocklist to know
the flag, and the changelog has the step instead.

## float16

Under `cosine`, a row outside the normal range is multiplied by a power of 2. Normalizing every row would change the
stored bits of ordinary versions, and storing the segment as float32 would double its memory for one row. For `dot` and
`l2`, the median of each segment was checked, which refused an upsert of one small row. The catalog's sample is checked now.
