# A restore failed halfway, or could not be repeated

**Found by** a model tester of backups, twice.

**It did not fit.** 382 MiB passed the check for servers with 300 MiB, and the restore failed after two thirds. The command allowed 256 MiB above the capacity, but the servers refuse each part at their limit.
It now requires a sixteenth of the capacity, at most 256 MiB, to stay free. With that backup, the servers' peak was 10 to 40 MiB above their idle memory plus the data.
The estimate can still be too low. The restore then finishes when it is repeated with more room. **Test:** `data_that_leaves_no_memory_for_buffers_is_refused`.
**Cost:** the backup of a cluster at its memory limit needs slightly larger servers.

**It could not be repeated** with the `--until` that it had printed, once a new base held that time too. The fingerprint of a backup hashed the offsets of the extracted file.
It now hashes the cluster and the timestamp. **Test:** `time_in_two_chains_is_one_backup_to_a_repeated_restore`. **Cost:** a restore that the command of 0.2.0 has begun must be finished by that command.
