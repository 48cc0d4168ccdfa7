# `feed read` appended a change to an incomplete line

**Found by** a model tester of the connectors. After a full disk, the next run acknowledged a change that had no valid line.

**Cause.** The command did not look at the end of its output file.

**Fix.** Before each page it ends an incomplete line, under a record lock, because other segments may append to the same file. It does not
truncate the line, which another program may have written. If it may not read the file, it starts with a line break.

**Test.** `change_gets_its_own_line_after_an_incomplete_one` (real processes).

**Cost.** A reader of the file must skip the incomplete line.
