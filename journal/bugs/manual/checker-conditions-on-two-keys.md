# `stampede check` accepted conditions that were never true together

**Found by** a model tester who compared the checker with its manual.

**Cause.** Each condition was tested on its own counter, against the most favorable instant. It added no edge to the graph.

**Fix.** If a condition is possible only with, or only without, one concurrent addition, that order becomes an edge. The intervals are then
narrowed again, until no edge is new. Where several sets of additions could each explain a result, nothing is inferred: two guards that
enclose one value ask for a subset sum.

**Test.** `conditions_on_two_keys_must_have_their_results_together`, which failed before. The serial model and the random runs show no false anomaly.

**Cost.** The graph is traversed once for each round of inference.
