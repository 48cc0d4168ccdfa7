# `archive` lost rows after its directory was renamed

**Found by** a model tester of the connectors: 888 to 1,672 of 60,000 orders were neither in the cluster nor in a file.

**Cause.** The lock belonged to the opened directory, but files were created by path. After `mv D D.old` a second process locked a new `D`,
both wrote the same `.partial`, and one deleted its rows after renaming the other's content.

**Fix.** Listing, creating, renaming and syncing all use the locked descriptor. If the directory is removed, the command fails before it deletes a row.

**Test:** `files_go_to_the_locked_directory_after_it_is_renamed`. **Cost:** none.
