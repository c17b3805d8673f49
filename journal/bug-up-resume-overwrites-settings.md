# A resumed `up` overwrote its saved settings

Two leads of a tester of the operator's tools. One unrelated `AWS_*` variable in the shell erased the saved keys and
endpoint. A start that failed on a bad `--node-flag` saved that flag, so every later start failed too, and it also
replaced the saved tokens and certificates.

**Cause.** `up` replaced all variables if it had any, and saved everything before it started a process.

**Fix.** Variables are replaced one by one. Flags are saved once the cluster is ready; before that, only the ports and
what etcd's log depends on. A resume that fails restores the files in `DIR/secrets`, unless `up` is killed.

**Cost.** A saved variable now has to be cleared with an empty value.

**Test.** `test_resume_keeps_the_saved_aws_variables_that_it_is_not_given` and the two tests after it in tests/test_up.py.
