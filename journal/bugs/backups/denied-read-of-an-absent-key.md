# Backups failed where S3 answers an absent key with 403

Date: 2027-01-10. Area: backups. Rule: none. Status: current.

After a denied read, a listing now decides whether the object is absent.

**Problem.** Release 0.3.0 reads the keys after the last listed one, because the listing of some stores lags. Those keys are normally
absent, and it accepted only 404 for that. A store may answer 403 instead if the caller cannot list the whole bucket. Against a mock
that does so, `backup --follow` exited before its first object, and `export --input` could not open a sound backup. No real store was run.

**Options.** Taking every 403 for absence needs no request, but a backup whose newest objects are unreadable would then restore an
earlier time without an error. So `Location::find_object` lists from just before the key, and stops at the first key that is not lower.
A listed key keeps the denial as its error. This costs one listing for each absent key, and only on such a store.

**Test:** `denied_read_means_absence_only_for_an_unlisted_key`. With real servers and the mock, 0.3.0 exits, and the fix exports all 20 rows.
