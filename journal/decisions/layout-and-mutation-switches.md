# Directories by layer, and mutations as switches

Date: 2027-01-10. Area: testing and measuring. Rule: none. Status: current.

The crates are grouped by layer, and one build runs all mutations, so that the redesign of reads and admission can move code freely.

## Problem

Thirty-four crates lay in one directory, and seven of them described one partition's rows. The 215 mutations were patches to 109 files. Seventy-five
commits had edited those patches, each needed a build of its own, and CI only checked that they applied. The work that follows rewrites most of those files.

## Directories

`crates/engine` is the server, `crates/common` is shared with the clients, `crates/tools` has the operator's programs, and `tests/` and `bench/` have the rest.
The seven crates became modules of `stampede-partition`. The paths that the manual shows to users did not move, so there is no `clients/` directory.
`reproductions/` stayed too. Its expected failures are now the scripts in `known_issues/`, and no longer those that the manual happens to link.

## Mutations

| Option | Verdict |
|---|---|
| Keep the patches | Each change of their context breaks them, and a full run needs 215 builds |
| A Cargo feature | A test of the workspace and a test of one package would select different features, and so build everything twice |
| **A switch in builds with debug assertions** | Chosen. The simulator and the tests on real processes share it, and the compiler removes it from a release build |

The price is that weakened code stands beside the right code. Most switches are one more term in a condition, so the right code stays readable.

Two pairs of patches were identical, which left 213 switches. The first run took under five minutes with eight jobs, and **211 were caught**. The two others,
`successor-lists-any-cut` (R32) and `recovered-addition-shares-its-row` (R39), passed their tests. Nobody had run the patches since those tests last changed,
so it is unknown whether the conversion or an earlier edit caused that.
