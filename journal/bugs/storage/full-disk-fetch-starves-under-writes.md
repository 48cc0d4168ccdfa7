# A fetch on a full file system starves under writes

**Found by** a model tester of the storage. One partition of 48 MB took updates of over 100 MB/s. A restarted server on a full file system did not rejoin within 15 s.

**Cause.** An image includes the entries that commit while it is sent, but [the reserve](full-disk-copy-never-catches-up.md) follows the size of the data. A trace at about
90 MB/s showed eleven fetches that were cancelled for lack of space after 71 to 96 MB. Each cancellation is followed by a checkpoint of the outdated copy, and by a pause that doubles up to 10 s.

**Failed attempt.** With a constant pause of 100 ms, seven fetches were cancelled in eight restarts, after 68 to 96 MB. It repeats a fetch sooner, but makes no image fit.
At that rate the server rejoined within 5 s with either pause.

**Rejected.** Dropping the outdated copy would free the space of its checkpoint, but it may hold the last copy of its rows after a further failure. Slowing the primary
would let one full disk limit a partition that can commit without it. No reserve suffices for every write rate.

**Open.** The other two copies commit meanwhile, and the server catches up once space is freed or the writes slow. The expected failure is
`reproductions/storage/full_disk_fetch_starves_under_writes.py`. It passes on a host that is too busy to reach the rate.
