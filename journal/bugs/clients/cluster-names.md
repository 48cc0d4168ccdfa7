# A connection string names its cluster

**Problem.** While its own servers were down, a new client wrote to staging through one retired address, and an empty server joined staging.
Two scripts showed it on real processes. [No inference can fix that](client-left-a-live-cluster.md): the input is the same as when the silent addresses are the retired ones.

## Options

These were compared on paper. Only the third was built.

| The string holds | Before `init` | After a restore | Flaw |
|---|---|---|---|
| The random 64-bit cluster id | Unknown, so every configuration is edited and every server restarted after `init` | A new client must accept a cluster that descends from the named one | Staging is usually restored from production, so it descends from it too |
| A 64-bit id that the operator chooses | Works | The replacement has the same id | Two histories share an id. Running clients use the empty replacement, and an old disk joins it |
| **A name that is the high half of the id** | Works | The replacement has the same name and another id | A copied configuration copies the name |
| A word such as `shop`, stored beside the id | Works | The same | Needs new handshake and directory formats, existing clusters have none, and `shop` is as likely in staging as in production |

The third changes no format, and each existing cluster already has a name. Two `init`s under one name get the same id with probability 2^-32.
The name precedes the first address, so everything that splits the list at commas (the flags, TOML arrays, Python lists) passes it on unchanged.

A named client refuses a restored copy with another name even at all of its addresses, which closes the last case of the earlier entry. `restore` prints a note if the names differ.

The check is on the connecting side, from the identity in the reply. A named server asks a seed who it is before it asks to join, because a foreign
cluster that has the same server id would otherwise stop it as a duplicate. `init` asks every server for its expected name before it sends a plan, or else a
mismatch at the second server would leave the first initialized.

**Wrong guess.** The name was expected to replace the seed checks. They stay: plain address lists need them, and a named client still needs its check for the remnant of a lost cluster with the same name.
A named server skips its check of silent seeds. In the first version a foreign seed still counted as a conflict in the client's check, so a named client failed beside a healthy cluster.

**Remains.** A client that starts between the `init` and the `restore` of a replacement uses the empty cluster, as before.

## An idle client failed once after a restore

10 of 10 idle clients got `cluster_changed` 5 s after the restore had finished. The client failed all its requests when it began the check of the new cluster, and
cached a refusal for 500 ms. Now only a write that may have committed fails, with `outcome_unknown`, and the others wait for the check. After a refusal, new requests wait for the next check instead of getting
the cached result. So before the restore a request takes up to 500 ms to fail.

**Tests.** `identity::cluster_names` and `cluster_change` in the cluster tests, and `seeds` in those of the client machine.
