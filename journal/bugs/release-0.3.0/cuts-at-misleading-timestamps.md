# Two timestamps ended a cut too early

**Found by** model testers of backups, as leads without a script. A cut takes a partition's log up to the first entry with a timestamp above the cut.

| Lead | Cause | Fix | Test |
|---|---|---|---|
| A cut at the exact nanosecond of an expiry omitted it | One sweep logged up to 256 expiries in one entry, each with its own timestamp. A cut between two of them lacked the whole entry | Each expiry has its own entry, as those with `on_expire` had | `cut_at_the_timestamp_of_an_expiry_includes_it` |
| A standby could skip a whole partition | An image starts with the highest timestamp that its copy has applied. On a former primary that may belong to an undone entry, and exceed every clock. A standby stores images and entries as one stream, and took it for the end of the cut | The following process removes the timestamps from images. A standby never used them, and every cut includes the whole image (R59) | `undone_timestamp_in_an_image_does_not_end_the_prefix_of_a_cut` |

The second was shown only on the records: four attempts on real processes had failed. Backup files keep images apart from entries, and were not affected.

Cutting within an entry was rejected for the first, because a standby applies a large entry in several steps, and would not recognize its remainder. So in a log that 0.2.0 wrote, such a cut still has the overdue row.

**Cost.** One entry header for each expired row.
