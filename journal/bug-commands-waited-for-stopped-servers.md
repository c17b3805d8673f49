# Commands waited for servers that had stopped

**Found by** a tester of the fixes to `restore`. All servers hung while the leader changed, and were then killed. Commands kept exiting with 75.

**Cause.** The leader surveyed the processes once per term, so a silent process stayed silent.

**Fix.** While only silent processes block its first entry, the leader repeats the survey. Once all refuse connections, it begins a new term.

**Cost.** A survey can delay that first entry by its timeout of 1 s.

**Test.** `test_commands_resume_once_the_silent_servers_have_stopped`.
