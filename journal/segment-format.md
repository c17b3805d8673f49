# The segment format

## Problem

A node must know a replica's memory before it fetches it, load it without disturbing queries, and
survive any damaged file. `exact` and `ivf` need different codes and different row orders, but the
same ids, vectors and tags. docs/internals/formats.md has the layout.

## Decisions

These follow from the requirements. The alternatives were not built, so their sizes are arithmetic.

**Used in place.** Every structure is an array at a 64-byte offset, and opening allocates nothing
per row. The replica's bytes equal the file's, which the rollout planner can read from the manifest.
Protobuf would have needed a second copy while parsing, and stops at 2 GB.

**The index type chooses the row order.** Rows sorted by id would make the id lookup free, but each
index would need its own map from code position to row, and a filter's bitmap would not line up with
the codes. With one order, a tile of 64 codes is one word of the bitmap. The lookup is a list of rows
by id: 4 bytes per row, 0.6% of an `exact` row at dimension 128. One pass over it proves that the ids
are unique and that the list is a permutation.

**Tags by tag, not by row.** A filter becomes one bitmap per query and segment, in time proportional
to the rows / 64 or to the tagged rows. Each tag is a bitmap or a row list, whichever is smaller, so a
million rare tags do not cost a million bitmaps. Roaring bitmaps would add a dependency and a parser
to fuzz, for a gain only on runs, which neither row order produces on purpose.

**A checksum over every byte.** Sections must tile the file, and a checksum includes the padding. The
test changes each byte of a segment, and truncates it at each length.

**Checksums are not trusted as validation.** A wrong builder writes valid checksums. Opening checks
every value that becomes an index or a bound. The float32 vectors are not checked: a NaN score fails
the comparison that admits a hit, so it never reaches a sort. `segment_fuzz` changes bytes of valid
segments, recomputes the checksums, and searches whatever opens.

**Vectors as given, also for cosine.** Normalized storage would save two sums per rescored row, but
search by item id and the space check need the user's values, and `exact` rescores few rows.

## Measurements

Reading, building and opening 4.8M rows of dimension 128 as 48 `exact` segments takes 19 to 23 s on
one core, or 4.4 microseconds per row. The first estimate was 1 microsecond. In a profile, the
kernel's clearing of new pages is the largest part, then the conversion to float64.
