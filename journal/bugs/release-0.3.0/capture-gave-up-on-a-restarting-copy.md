# A capture gave up on a copy that was restarting

**Found by** a model tester of the operator's tools, as gaps of 1 to 3 s in a continuous backup during restarts. The cause is from reading the code, and no script repeats it.

**Cause.** If the primary lacks entries that a capture needs, the capture asks the other copies. It made four attempts without a delay, and then took a new image.

**Fix.** If a copy was unreachable, the attempts start over for up to 5 s.

**Test.** `image_waits_for_an_unreachable_copy_but_not_after_all_have_refused`.

**Cost.** If that copy does not return with the entries, the gap and the lag of a standby are 5 s longer.
