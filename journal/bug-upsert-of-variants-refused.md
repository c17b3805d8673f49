# Edited products with variants were refused as another model

Found by a tester of the gates: upserts of 4 to 160 products with 10 nearly equal variants each failed.

**Cause.** The check took the rows as independent. Variants stay alike when a product gets a new vector, and those pairs
alone correlated the old similarities with the new ones.

**Fix.** A refusal also needs evidence from independent vectors: one item of each group that is alike before and after,
or the differences between nearest neighbours. The signs of their similarities must agree significantly.

**Cost.** With vectors of rank 4, a rotation plus noise escaped in 2 of 4 upserts at 30% noise, and in 4 of 4 at 60%. At
rank 64, all 24 such upserts were still refused. Groups with a centered cosine under 0.25 count as independent items.

**What failed.** A limit of 0.5, a Pearson correlation, and pairing each item with its nearest unused one still refused 7
of the test's 12 cases.

**Test.** `test_edited_products_with_variants_are_no_other_model` in tests/test_space_evidence.py.
