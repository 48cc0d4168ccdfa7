# Repairable damage prevented a start

**Found by** a model tester of storage.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| A read error in one copy of the manifest ended the start | Only a missing or corrupt copy led to the other | So does a read error. Up to 16 unreadable blocks of any file count as damage | `one_unreadable_copy_loses_nothing_and_two_prevent_the_start`, `few_unreadable_blocks_become_zeros_and_many_are_an_error` |
| With both copies lost, the server ran out of space | The segments that it had set aside filled the file system | A start removes them unless a log of twice their size fits beside them | `segments_that_were_set_aside_are_removed_only_if_a_new_log_needs_their_space` |

More read errors still end the start. They indicate a detached device, whose data may return.

**A regression.** The first version also turned unreadable blocks of the manifest into zeros. A model tester of the fix showed a transient error in both
copies discarding an intact log. Only segments are now read that way (`few_unreadable_blocks_become_zeros_and_many_are_an_error`).
