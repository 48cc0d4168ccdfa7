# The headroom promised a blocked repair, and miscounted

**Found by** model testers of the operator's tools.

| Symptom | Cause | Fix | Test, which failed before |
|---|---|---|---|
| "Three copies fit", but a large partition stayed degraded | The prediction compared only sums, whereas a copy needs one permitted server with room for all of it | It also places each lost copy, the largest last, on the permitted server with the fewest copies | `data_verdict_matches_the_repair_of_a_large_partition` |
| "9 partitions stop" among 8 | The system partition was counted | It counts only if it alone stops | `loss_of_a_zone_stops_at_most_all_data_partitions` |

**Cost.** If some server lacks the room for all lost copies, the prediction reads every server for each copy. It does not repeat the planner's exact order, so it can be wrong where the copies barely fit.
