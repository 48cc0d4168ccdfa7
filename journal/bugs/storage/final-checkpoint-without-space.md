# The data outgrew the final checkpoint, and a graceful stop lost it

**Found by** a model tester of the operator's tools. With memory durability on volumes of 160 MiB, whose limit is 72 MiB of data, a burst of inserts
committed 129 to 143 MiB, and a restore loaded 144 MiB. `SIGTERM` then lost every row.

**Cause.** The size of the data was sampled every 50 to 450 ms, from what the workers had published before, and without incoming images. A server whose
checkpoint did not fit exited after `--disk-timeout-ms`, as if other copies had the rows.

**Fix.**

- A final checkpoint is retried until it succeeds, or until a signal arrives after that timeout. That also covers a disk that another program has filled.
- Each worker counts its data at the end of a turn, as often as the room could be used up, down to every 2 ms. Incoming images count, and with memory durability so
  do unapplied entries. Resident memory is sampled by the same rule.
- `restore` compares each server's copies with its capacity before it changes anything. Counting staged images is not enough: each of three primaries stages a third,
  and must then copy the rest.
- The checkpoint's batches are 1 MiB instead of 4 MiB, so most of the quarter that the limit left for the ends of segments is a margin for writes in flight.

**Tests:** `failed_starts::checkpoint_space`. The burst now ends at 72 to 74 MiB (three runs of an unoptimized build).

**Cost.** A stop on a full or hung disk needs an operator or a supervisor's `SIGKILL`. Primaries learn of a backup's limit by a message, so a backup that lags can
still pass it, and so can a restore by an earlier release's command.

A model tester of this fix could not restore the backup of a full cluster into an identical one, because growth stops only above the limit. The command now allows an eighth
more, and the servers leave the disk limit to it (`backup_from_just_above_the_disk_limit_restores_with_the_same_limit`).

The manual's systemd unit and Kubernetes manifest still killed such a server after 300 s. They now set no limit and one year. A failed liveness probe keeps the 300 s,
so that a server which hangs is replaced. No test runs either file.
