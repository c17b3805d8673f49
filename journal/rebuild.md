# Rebuilding a stored version

## Problem

A new index format needs a full build, and the input files of a stored version may be gone: after upserts, no single set
of files ever existed.

## Options

| Option | Verdict |
|---|---|
| Convert each segment by itself | A new format needs a new quantizer and calibration, which need a sample of all shards. It would be a second build path. |
| Hold all segments in memory as the input | 26 GiB at 45M items, against a budget of 16 GiB for a build. |
| Read vectors from the store by range, in each pass | A build reads its input up to seven times in chunks of 1 MiB, and a range of a blob has no digest. |
| Copy the live vectors to an unnamed temporary file (chosen) | One verified pass over the store, and then the ordinary build. It needs 23 GB of disk at 45M items, and a killed process leaves nothing behind. |

Only the last was built. The rows are read without their index, so the reader of an old format needs no search code.
`tests/test_rebuild.py` requires the rebuild of two upserts to have the manifest of a direct build of their rows.

## The choice of cell sharding

Release 0.2.0 chose cell sharding if the store's last routing table had over 24 nodes. A repeated build could then differ
from the first, and was refused although it is the documented repair of a corrupt blob. The choice is now the flag's alone.
