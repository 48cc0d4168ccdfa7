# Archive files exceeded 32 MiB

**Found by** a model tester of the connectors. **Cause:** the size was tested before a whole page was appended.

**Fix.** A file ends before the line that would pass the limit. **Test:** `archive_files_stay_within_their_size_limit`. **Cost:** none.
