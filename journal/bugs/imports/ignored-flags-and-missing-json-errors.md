# Ignored flags and missing JSON errors of the command line

**Found by** a model tester of the manual.

| Defect | Cause | Fix | Test, which failed before |
|---|---|---|---|
| `import --type` or `--key-column` had no effect on JSON Lines | Only `--table` was checked | Every flag for CSV is an error, with exit code 2 | `import_of_json_lines_rejects_each_flag_for_csv` |
| With `--json`, invalid arguments, an unreadable file and a failed `locate` or `import` printed nothing to standard output | Only the failure of a request was printed | Each prints one `error`. `aborted` is stated only before a write is sent, and never by a status query or an import | `each_failure_of_a_data_command_prints_one_json_error` |
| `locate` had no `--timeout-ms` | It had flags of its own | It shares those of `get` | The same |

**Cost.** A script that passes a flag for CSV with JSON Lines must drop it. The commands of [operations](../../../docs/operations.md) report errors on standard error only, as before.
