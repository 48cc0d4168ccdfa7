# Mutations can lose their effect

CI checks only that each patch in `tests/mutations/` applies. A patch can still apply when it no longer compiles or no longer
fails its test, and four had once lost their effect unnoticed.

A full run of `scripts/check_mutations.py` caught all 86 on f8b59d7 and on b9e07c8, so no patch or test needed repair.
One clause of R16 had no mutation: a former primary aborts only the attempts that it never started.
`former-primary-aborts-started-attempt` weakens it, and
`former_primary_aborts_only_the_attempts_that_it_never_started` catches that.

On 23 busy cores, the run took 15 minutes from empty build directories with `--jobs 6`, and under 6 minutes from
existing ones with `--jobs 5`. Each job needs about 2 GB of disk. CI still only applies the patches.

## The run after the crate split

All 193 patches compiled, and 192 were caught: 186 ran on 27d4f28 and seven on 38706c8, whose only further product change concerns late reads.
Forty of the former, which patch cuts, snapshots or the files of that change, were caught again on 38706c8.

`token-is-the-epoch` survived. Its test waited until any partition moved between workers, so whether the home had moved was chance. It now waits for the home
to be on another worker. It then passes without the patch, also under 12 other seed offsets, and fails with it on the balances.

With `opt-level = 0` for the simulator and the crates that most patches touch, a mutation takes about 12 s on one core, and a job about 4 GB of disk.
The three that run the random seeds need optimized code. They were applied directly and run in the `simulation` profile, where each failed within the first 13 seeds.
