# Mutations can lose their effect

CI checks only that each patch in `mutations/` applies. A patch can still apply when it no longer compiles or no longer
fails its test, and four had once lost their effect unnoticed.

A full run of `scripts/check_mutations.py` caught all 86 on f8b59d7 and on b9e07c8, so no patch or test needed repair.
One clause of R16 had no mutation: a former primary aborts only the attempts that it never started.
`former-primary-aborts-started-attempt` weakens it, and
`former_primary_aborts_only_the_attempts_that_it_never_started` catches that.

On 23 busy cores, the run took 15 minutes from empty build directories with `--jobs 6`, and under 6 minutes from
existing ones with `--jobs 5`. Each job needs about 2 GB of disk. CI still only applies the patches.
