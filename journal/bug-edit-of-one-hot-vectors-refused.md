# Right edits of one-hot vectors were refused as another model

**Found by** a tester of builds. 9 of 12 edits of 9 one-hot vectors were refused.

**Cause.** Such vectors have only a few possible cosines, so an edit repeats the old ones exactly.

**Fix.** Under 32 pairs are not judged by their similarities if the old and the new vectors are all binary, and so sparse that
two random ones are expected to share less than one feature. Dense vectors in place of such ones are judged as before.

**Cost.** Under 32 such rows with a renumbered vocabulary pass. An edit is such a permutation of coordinates too.

**Test.** `test_edit_of_one_hot_vectors_is_accepted`.
