# `status` missed a full store

**Found by** a tester of recovery: takedowns failed on a full file system, and `status` had no problem.

**Cause.** The controller's probe wrote an empty file, which needs no block.

**Fix.** The probe has content. It costs nothing.

**Test.** The case of a store that accepts only empty objects, in `tests/test_failure_visibility.py`.
