# An upsert of one tag field gave another field two values

**Found by** a tester of builds. With `--tag-field stock` and the line `stock=no,cat=b`, the item had `cat=a` and `cat=b`.

**Cause.** The upsert added every tag of its input, and kept the old tags of the fields that it did not name.

**Fix.** Such a row is an error that names the missing flag. Replacing `cat=a` would erase a tag of a kept field. A row may
still repeat its kept tags, and a new item may have any.

**Cost.** A job that added a second value in this way must name the field, and list both.

**Test.** `test_upsert_of_one_field_refuses_a_new_value_of_another` in `tests/test_tag_fields.py`.
