# One short retention expired other keys

A model that listed the manual's promises noted that one key with a short retention made every older uncommitted key of its
partition `expired`. A querying client's own `key_retention` had the same effect on all of its queries.

A partition knew which retentions were in use, but not for which keys. It now also lists the hashes of up to 64 such keys, and
covers every other key for 24 hours. The querying client's setting no longer limits the period, and the command that
is printed for an unknown outcome states the retention.

Beyond 64 keys in a day, a query must state its key's retention to get more than the shortest one. Telling any number of expired keys
from unused ones takes memory for each of them for 24 hours, which is what a short retention is meant to save.

Tests: `short_retention_of_one_key_expires_no_other_key` and `incomplete_list_of_short_keys_limits_the_period_of_every_key`. Each of the
first 64 keys logs up to 350 more bytes.

A minimum retention of 30 minutes hid the remainder, but [was undone](../clients/late-write-overwrites-its-successor.md#keys-with-a-short-retention). Telling all expired
keys from unused ones takes their memory for a day, which a short retention is meant to free. `many_short_retentions_expire_no_recent_key` is the expected failure.
