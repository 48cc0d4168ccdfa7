# Every import records a source

Date: 2027-01-10. Area: keys. Rule: R67. Status: current.

`import` no longer guesses whether its file is an export. Without `--keep-keys`, it treats every input as one.

## Problem

A cluster may call a chosen key `aborted` only if no source of its rows can still commit it. Release 0.3.0 recorded such a source
[if the file looked like an export](../bugs/release-0.3.0/import-reported-keys-of-its-source-as-aborted.md), and three rounds of testers each found a conversion that it missed.
An export in CSV has the same bytes as a price list, so no guess can be right. The guess existed because the safe treatment was expensive: it needed the admin token
beside other rows, and waited for a minute.

## Choice

Both costs are removed, so the safe treatment can be the only one.

| Cost | Why it existed | Now |
|---|---|---|
| The admin token | Only an administrator can undo the record, so a writer could take `aborted` away for good | The capability `import` suffices. It could already expire every chosen key by repeating imports, and `expired` is never a wrong answer |
| The minute | Release 0.1.0 committed UUIDs up to a minute ahead, and an export names no release | Removed. The manual says to let an export of that release age |

Making `--keep-keys` or its opposite mandatory would also end the guess, but would break every script that follows the earlier manual.

## Cost

Whoever imports a price list without `--keep-keys` gets `expired` instead of `aborted` for chosen keys until `retire-source`. The command says so. Generated keys are not affected.
A server of 0.3.0 with rows still demands the admin token, so the new command refuses such an import until the upgrade is complete.

## Test

`export_that_was_converted_to_csv_aborts_no_key_of_its_source` was the expected failure, and fails under the mutation `import-records-no-source`.
