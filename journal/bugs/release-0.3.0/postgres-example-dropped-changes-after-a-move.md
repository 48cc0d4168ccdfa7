# The PostgreSQL example dropped changes after a move by `export` and `import`

**Found by** a model tester of the examples. After a move from a restored cluster, PostgreSQL got 117 of 200 new changes, and the example exited with 0.

**Cause.** A position starts with the era of the partition's last data loss, so those of a restored cluster exceed all of a new one.

**Fix.** A change is a repeat only if neither its position nor the commit time in it is above the stored one. The stored positions of earlier runs stay valid.

**Cost.** It relies on the new cluster's clock not being behind the last commit of the old one.

**Test.** `test_change_of_a_later_cluster_is_no_repeat_despite_its_lower_position`.
