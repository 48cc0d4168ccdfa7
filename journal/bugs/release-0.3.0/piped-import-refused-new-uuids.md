# After a piped import, new UUID keys were refused for a minute

**Found by** a model tester of suspected faults. After a year-old export was piped into an empty cluster, 60 writes failed with `key_expired`. The note called the export "under a minute old".

**Cause.** Version 0.1.0 committed UUIDs up to a minute ahead, so an import expires those of the minute after the export. A pipe has no modification time, and counted as new.

**Fix.** Standard input that is a file has that file's age. A real pipe may come from a running export of 0.1.0, so the floor stays. The command now says so, and returns once that floor has
passed. An argument for the age would have left the default as it was.

**Tests.** `export_on_standard_input_has_the_age_of_its_file`, `import_of_a_piped_export_waits_until_new_uuids_are_accepted`.

**Cost.** `export | import -` into an empty cluster takes a minute longer, unless it has `--keep-keys` or the wait is interrupted. UUIDs that are created during the wait are still refused.
