# Freed memory served only rows of the same size

**Found by** model testers of the limits and of placement. At the memory limit, shortening 90% of the rows raised resident memory
from 1,280 to 2,298 MiB. Deleting a random 80% made room for a tenth as many slightly longer rows, and for no repair.

**Cause.** A page served one size class until it was empty, and a chunk stayed resident until all of its pages were. Rows above 1 KiB were in
mimalloc, whose pages have one class too.

**Fix.** A compaction evacuates the sparsest chunks: the heap stops allocating from them, each worker passes over its stores and moves their
blocks, and a background thread releases them. A block has one owning pointer and cursors are keys, so nothing else notices a move.

- A pass is in hash order, so chunks become empty only at its end. Evacuating every sparse chunk could therefore add half of the data at the limit. A
  heap selects those whose blocks fit in the free blocks of the others, class by class, plus a budget.
- A block moves within its own heap, also after its partition has changed workers, because the selection counted on that heap.
- The threads' caches are off meanwhile. One reused block would keep its chunk resident.
- Blocks of up to 512 KiB now come from the store's chunks, by first fit. mimalloc cannot be told to avoid a page.
- Resizing can outpace any paced pass. So 256 MiB above the limit, shorter rows are refused too while a compaction is due.

**Tests.** `compaction_frees_the_memory_of_deleted_rows_and_changes_no_record` (seeded, with writes, scans, an image and a digest in progress),
`scattered_deletes_at_the_memory_limit_make_room_for_rows_of_another_size`, `shorter_rows_are_refused_only_while_the_compaction_of_a_copy_is_behind`.
In one run each, the shortened rows ended at 1,291 MiB without a refusal, and 800,000 deletes made room for 760,000 rows.

**Cost.** A pass visits every record, and keeps an idle worker busy until it ends. A block above 1 KiB takes a lock and a search; throughput was not
measured. Hash slots and packed idempotency keys stay in mimalloc, and are not compacted.
