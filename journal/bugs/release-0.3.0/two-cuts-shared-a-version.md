# Two restores of one backup gave a row the same new version for different values

**Found by** a model tester of copies. Of eight restores to times 20 ms apart, 4 to 6 versions named several values. A client that had read from
an abandoned restore could pass a `version` condition in the next one.

**Cause.** A row whose addition is in flight at the cut gets a version that the source cannot have issued. That version was the end of the stored
log, plus a constant, plus a counter. All times that one manifest covers share that end.

**Fix.** These versions start at an offset below 2^35, which is a hash of the cut's timestamp and the end of the log. The same cut yields the same
versions, which a repeated promotion needs. For two different cuts, a row collides with a probability of about 2^-35.

An offset from the time of the restore would be exact, but a promotion settles its cut before it chooses that time.

**Test.** `holds::serial_replay` requires each version of a row to name one value, across the source's feed and the cuts at all commits. It failed before the fix.

**Cost.** None. The versions stay below the first index of the restored log.
