# A restore skipped an unreadable base, and failed at an unrelated file

**Found by** two model testers. With `chmod 444` on the directories of the newest base, `restore` exited with 0 and restored the previous one.
A file with a Latin-1 name stopped the backup and the restore, and `2027-01-09-notes.txt` among the changes counted as damage.

**Cause.** The local store of `object_store` omits each entry whose `stat` fails, and fails a whole listing at a name that is no valid path. Any leading digits counted as a sequence number.

**Fix.** A directory is listed by name alone, and each error is reported, also a dangling link. Only the exact names of objects count.

**Tests.** `unreadable_newest_chain_is_not_skipped`, `unrelated_files_are_ignored`. **Cost.** None.
