# A job with last week's model removed its items

Found by a tester who ran a shop's day. The job's space and probes were still recorded, so its write was acknowledged. New
vectors remove those of other spaces, and the active version lost every written item.

**Cause.** Every recorded space stayed writable by itself.

**Fix.** A put, or an update with vectors, needs one in the space of an active version. `add_vector` removes nothing, and
is unaffected.

**Cost.** A writer that sent only the next model's vectors before the activation must send both, or use `add_vector`.

**Test.** `test_new_vectors_need_one_in_an_active_space` in tests/test_cluster_schema.py.
