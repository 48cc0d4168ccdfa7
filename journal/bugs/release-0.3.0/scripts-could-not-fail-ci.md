# A script that crashed or hung could not fail CI

**Found by** a model reviewer of the tests. `reproductions/test_known_issues.py` skipped every script that exited with neither 0 nor 1, also that of a fixed bug.
The two scripts that need an earlier release always skipped, because nothing built one, and CI ran no released client.

**Cause.** One function judged both kinds of script, and counted a failed setup as a property of the machine.

**Fix.** The script of a fixed bug must exit with 0. That of an open bug must pass or show its bug; its setup gets one more try, because several race for their trigger.
CI builds the four releases from the history, and runs a rolling upgrade from 0.2.0 and the Python client of 0.2.0 with its own tests. The scripts now run after the other tests, on idle cores.

**Tests.** `test_script_that_crashes_or_hangs_fails`, whose cases were all skips before, and `test_every_script_runs`.

**Cost.** CI builds four more programs, and runs the scripts in sequence with the other tests.
