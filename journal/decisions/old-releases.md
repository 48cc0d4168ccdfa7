# Old data opens through one crate, and old programs no longer run

Date: 2027-01-10. Area: upgrades. Rule: R37. Status: current.

Release 0.4.0 runs only beside 0.3.0, and `stampede-migration` opens the data of all earlier releases.

## The problem

Two promises had become one body of code. Data must open forever, but a program needs to run only beside the previous release. Five
crates read old layouts, the log branched on them in its replay, its damage analysis and its manifest, and about 30 conditions
tested for cluster version 2. CI built four old releases for three scripts.

## Old programs

The lowest supported cluster version is now 2. A directory with a lower one continues at 2, which equals a finalized upgrade if all
servers have stopped. A starting server used to compare only the highest version among its peers with its range. It now checks each
peer, so it refuses to start beside a cluster at version 1 instead of making that cluster stop. A server of 0.1.0 refuses the probe,
and counts as unreachable.

| Deleted | Lines removed | Lines added |
|---|--:|--:|
| Product: the tests for version 2, five requests, the status queries of 0.1.0 that updated a key, the key horizon, and the release checks of clients and commands | 651 | 248 |
| Tests of those, and two scripts that needed old programs | 353 | 84 |
| The patch that let 4d95198 run the benchmarks | 3,558 | 0 |

A removed request keeps its number as a variant of an uninhabited type, so it can be neither built nor decoded.

`read_trailing_field` turned any decoding error into the default. I expected that a strict version needed a deserializer of our own,
or a tagged encoding, which would have changed the bytes. But postcard gives no size hint for a tuple that is longer than the remaining
input. So the field is read as a tuple of one element, and has its default only if no byte is left. A unit test pins that behavior.
The attribute went from the fields that 0.3.0 always sends and that nothing stores, which leaves 52 of 82 with this release's additions.

## Old data

| Data | Choice | Why |
|---|---|---|
| Segments of format 3, fragments, old manifests | Rewritten before the log opens | The live manifest now fails to decode if it has any, and the replay has no case for them |
| The key history of formats 4 and 5 | Read by the entry that creates the key floor | Copies must stay equal. Short retentions are still looked up, because only 32-bit hashes of their keys exist |
| Queued changes of formats 4 and 5 | Decoded on each read | A backlog can have gigabytes, and a primary of 0.3.0 can still send them during the upgrade |
| The gaps of a continuous backup of 0.2.0 | Checked while it is read | |

A fragment has one group that stands for many numbers. Renumbering would rewrite every later segment, so the fragment becomes a segment, and a new one
holds an empty group of 52 bytes for each other number. No fixture has a fragment, and the old code had no test of them. The new tests build
fragments, and cut the power after every file operation of both conversions.

The crate has 634 lines, tests included. The other crates lost 490 lines of product code and gained 363, of which about 110 give it access to the log's files.
So this part isolates more than it deletes.

## What stayed in the live code

- **The keyed intents of format 3** are one cold case in `stampede-state`. Converting them on disk means rewriting entries and images.
  A later release may have copied such entries into segments of format 6, so every start would have to scan for them.
- **Backups that end at a marker** share nearly all of their settlement with those that end at a timestamp.
- **The flag for format 3.** I planned to infer it from the state, but formats 3 and 4 can hold the same records. Taking both for
  format 3 turns the `aborted` answers of format 4 into `expired`, and taking both for format 4 is wrong after a short retention. So the
  conversion leaves a marker file, and the worker gets one boolean.
- **The extra minute of `retire-source`.** The source of an import can be of 0.1.0, which accepted UUIDs a minute ahead, and nothing says so.
