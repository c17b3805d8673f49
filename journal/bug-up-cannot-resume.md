# A resumed `up` blocked takedowns, or did not start

Found by a tester of the query path. After a resume with fewer processes, every takedown waited for the dropped ones.
With the blobs of the retained previous version lost, `up` failed although the active version was whole.

**Causes.** Nothing told the controller that a process was gone. Readiness required the previous version even if no
process could load it.

**Fix.** `up` removes each process that has an unlocked data directory and that it does not start. A router does not wait for a
previous version that no node serves.

**Cost.** None measured.

**Tests.** `test_smaller_resume_removes_the_other_processes` and `test_resumes_without_the_blobs_of_the_previous_version`.
