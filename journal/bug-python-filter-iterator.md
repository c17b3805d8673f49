# A `TagFilter` from an iterator stopped filtering

Found by a tester of the clients. With `any_of_groups` as a generator the first search was unfiltered, and with any other
condition as an iterator the second one.

**Cause.** The filter kept the iterator, which its own validation or the first search exhausted.

**Fix.** The constructor reads iterators into tuples, also those of single groups. Collections are kept as given. A
mapping, bytes, or `None` as a group raises `TypeError`.

**Cost.** None.

**Test.** `test_filter_from_iterators_equals_one_from_lists_in_each_search` in `tests/test_python_arguments.py`.
