# A truncated response of S3 failed a restore

**Found by** a model tester of the operator's tools. One listing or object that was cut short ended the command with an error.

**Cause.** `object_store` repeats failed requests, but not every response that breaks off.

**Fix.** Each listing and each read of an object has three attempts.

**Test.** `truncated_listings_and_objects_are_read_again`.

**Cost.** A store that is down takes three times as long to fail a restore.
