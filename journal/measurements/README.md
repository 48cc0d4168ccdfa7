# Measurements

`scripts/check_docs.py --write-indexes` generates this page.

- [The sale on 64 machines, with the sequencer](64-machines-with-the-sequencer.md)
- [Audit results of version 0.1.0](audit-results-0.1.0.md)
- [The independent check of 0.2.0](audit-results-0.2.0.md)
- [Runs of version 0.1.0 on separate machines](cluster-runs-0.1.0.md)
- [Runs of version 0.2.0 on separate machines](cluster-runs-0.2.0.md)
- [Runs on separate machines](cluster-runs.md)
- [Code review](code-review.md)
- [What the fixes cost](cost-of-the-fixes.md)
- [The scripts of earlier bugs, run on 0.2.0](earlier-bug-scripts.md)
- [Earlier runs on 64 and 1,000 machines](earlier-cluster-runs.md)
- [The figures of version 0.1.0](figures-of-0.1.0.md)
- [Figures of version 0.2.0](figures-of-0.2.0.md)
- [Every run behind the single-machine figures](figures.md)
- [The fixed costs of a turn](fixed-costs-of-a-turn.md)
- [Process tests that failed on another machine](flaky-tests.md)
- [An independent check of the sequencer](independent-check-of-the-sequencer.md)
- [The independent check](independent-check.md)
- [Three servers of two cores, with the sequencer](one-machine-with-the-sequencer.md)
- [A simulator profile of 64 shared virtual machines](scale-profile.md)
- [Driving Valkey Cluster fairly](valkey-comparison.md)
- [Where the time goes in the production sale](where-the-time-goes-0.2.0.md)
- [Where the time goes in release 0.3.0](where-the-time-goes-0.3.0.md)
- [Every operation through every interface](width.md)
