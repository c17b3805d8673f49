# Writes from Python

**Problem.** The leader discards a request whose sequence is not above its producer's last one, and reports success. That makes
retries safe. It also turns any client bug that reuses a sequence into a lost write that nobody sees.

## Who numbers the writes

Three designs were compared by reasoning; only the last was built.

1. *A named producer reads `last_sequence`, and counts on.* A job that restarts while its last request is still in flight reads
   n, sends n + 1, and races with the old n + 1. One of two different writes is discarded, and both succeed.
2. *Always a random producer id.* Nothing is lost, but a restarted job cannot tell which of its offsets were applied.
3. *Both, and never mixed.* Without `producer_id`, the client draws an id and counts. With one, the caller must pass the sequence,
   which is then a property of the data, such as an offset. Equal sequences mean equal changes.

Two more ways to reuse a sequence remained:

- A client that is created before a fork, and used only in the children, is legal for gRPC. Each child would send sequence 1 under
  one id. So the id is drawn at the first write of each process.
- Two threads that pass sequences 4 and 5 may get the lock in the other order, which discards 4. So a named producer refuses a
  second write in flight. An unnamed one assigns the sequence under the lock, and lets callers wait.

## Invalid changes

In the API an invalid change fails alone. A Python caller who ignores the result would lose it silently, and the response to a
retry does not repeat the errors. So `write` sets `all_or_nothing` by default, and raises.

## Tag columns

`lockstep-parquet` merges several `--tag-column`s into tags without a name, and a write replaces those together. At first builds
no longer recorded the columns, because the log has only the one field `*`. Restating the upserts' test showed that a write of one
column would then erase the tags of the others. Builds record them again, and `write` and refreshes require all or none.

The next attempt took such a column to hold only tags without `=`. The test of a shop's day, whose column has `color=0`, was refused,
and a replaced `sale=1` would have stayed. Only the build knows which names were columns of their own, so the manifest records
`declared_tag_fields`, and a tag column replaces all other fields.
