# A build filled the mount of the store's root

**Found by** a tester of the fixes to backups. With `objects/` on its own, larger mount, `build` failed with "No space left on device".

**Cause.** Temporary files had moved to the root. The fallback needed a complete write there, which then failed with EXDEV.

**Fix.** The root holds a temporary file only if it has the device of the object's directory. A full root also falls back, since it
may have its own quota.

**Cost.** Two `stat` calls per write. A write to a full store is tried twice.

**Test.** `test_build_needs_no_space_in_the_root_if_objects_is_another_mount`.
