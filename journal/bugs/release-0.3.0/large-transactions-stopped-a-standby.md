# Large transactions stopped a standby

**Found by** model testers of copies and of standby clusters. Each case uses only transactions within the limits.

| Symptom | Cause | Fix |
|---|---|---|
| One transaction on 2,200 rows of 4 KB ended the following process, and each restart | Its intent is one record of 8.9 MB, and a request holds 8 MiB | A larger request travels in fragments. The primary assembles them in memory, so the log has no new record |
| After 16 such commits at once the cut stood still, and `promote` failed | A step read 512 KiB, but each `Commit` of a few bytes expands to the writes of its intent. The entry exceeded a frame | A step also ends once it has produced 16 MiB, even within an entry of the source |
| `promote` failed for good if the intents at the cut touched over 96 MiB | The settlement was one entry | Its changes are first stored as staged records, in small entries. One entry then exchanges the intents for them, and the ordinary replay applies them |

**Rejected.** Writing the settlement itself as several entries. A failover between them would leave rows changed and intents pending, and the next attempt would apply additions twice.

**Test.** `standby_follows_an_intent_that_exceeds_a_request`, `step_ends_at_its_size_limit_even_within_an_entry_of_the_source` and
`settlement_that_spans_entries_survives_a_failover_at_each_step`. A scenario that measured the appends on the simulated network passed without the bounds, and was replaced.

**Cost.** A partition with pending intents takes two more round trips to settle, and logs their rows twice. The standby's servers must run this release to accept fragments.
