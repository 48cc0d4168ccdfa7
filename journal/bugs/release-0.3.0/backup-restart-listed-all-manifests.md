# A restarted backup outlasted its lease while it listed a week of manifests

**Found by** a model tester of the operator's tools, with a store that returned one name per page. At real size, the 600 to 2,400 pages would take minutes.

**Cause.** A start listed every manifest of every chain, the oldest first, before it read the log.

**Fix.** It reads eight chains at a time, the newest first, and starts each writer at once. On S3 it finds the last manifest by a search with offsets, in about 13 requests for six hours.

**Test.** `search_finds_the_last_manifest_also_behind_missing_ones` covers the search, and the tester's script the order. **Cost.** One more request for a short chain.
