# A continuous backup to a file system without hard links stored nothing

**Found by** a model tester of anomalies. Each write failed with `EPERM`, and the command repeated it forever.

**Cause.** The local store of `object_store` publishes a new object with `link`, so that it replaces no other. FAT and many network file systems have no hard links.

**Fix.** The backup writes a temporary file, and renames it with `RENAME_NOREPLACE`, or with `link` where that flag is unknown. If neither works, it exits and says so,
because two writers could then replace each other's manifests. Each write also syncs all directories up to the output, so a repetition makes up for any sync that has failed.

**Test.** `new_object_needs_no_hard_link_and_replaces_no_other`. No test injects a failed sync, or a file system that has neither call.

**Cost.** Two more directory syncs for each object. The temporary files of a killed command stay until their chain is deleted.
