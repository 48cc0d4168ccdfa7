# Release builds are profile-guided

Date: 2027-01-09. Area: CPU and network. Status: current.

A committed profile saves 8 to 12% of the CPU time of every release build.

## Problem

The production sale has a flat profile, so no single function is worth tuning. A script made a profile-guided build, but the
install command did not use it, and so no published figure could.

## Options

Saturated `production-sale` at `ca719730`: three servers of two workers, runs of 3 s, CPU time in us per transaction.
Each series alternated on an otherwise idle machine, and a cell lists every run.

| Series | Build | 8 clients | 320 clients |
|---|---|---|---|
| 1 | Thin LTO | 23.9, 29.6, 25.5 | |
| 1 | Fat LTO, one codegen unit | 27.3, 22.8, 22.8 | |
| 1 | `target-cpu=native` | 23.3, 25.6, 24.0 | |
| 2 | Thin LTO | 23.5, 20.9, 20.3 | 44.1, 37.1, 39.5 |
| 2 | With a profile | 18.9, 18.3, 18.3 | 39.3, 35.3, 36.2 |

Only the profile's range with 8 clients lies outside its baseline's. Its medians are 12% and 8% lower. It was recorded with another seed, a tenth of the rows and
a fraction of the rate. The committed profile adds `flash-sale` and HTTP. BOLT was not tried.

| How users get it | Verdict |
|---|---|
| The install script records a profile | It takes two builds, a running cluster, and an `llvm-profdata` of the compiler's LLVM version |
| The repository holds the profile, as Go projects do | **Chosen.** It is 4 MB in sparse form, and needs no further tool |
| `rustflags` names it | Dependencies compile in their own directories, so a relative path fails. Test builds would use it too |
| A `rustc-wrapper` names it | **Chosen.** `cargo build` and `cargo install --path` read that setting; `cargo install --git` does not |

## Costs

- A profile becomes outdated silently. A function whose control flow or symbol changed is compiled without one, which is correct but slower.
  `scripts/update-profile` therefore precedes a release and any published figure.
- A comparison of two commits favors the one that the profile was recorded on. Build both with `RUSTC_WRAPPER=`.

## What failed

The benchmark kills its servers, so they wrote no profile. LLVM's continuous mode should solve that, but with Rust 1.95 `llvm-profdata` rejects its files
as truncated, even for a program of one line. The script stops its own cluster gracefully instead.
