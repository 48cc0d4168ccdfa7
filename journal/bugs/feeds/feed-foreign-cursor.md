# A cursor acknowledged the changes and losses of another feed

**Found by** a model tester of the connectors. A saved cursor hid 288 dropped changes of a recreated feed.

**Cause.** Neither a cursor nor a receipt named its feed.

**Fix.** A feed has a random id. A cursor holds the name and the id, and a partition refuses a read with another id. The receipts of a
cursor without an id are discarded, so its page is delivered again.

**Test.** `cursor_is_valid_for_only_one_incarnation_of_one_feed` (real processes).

**Cost.** A consumer must drop its cursor when its feed is recreated. Earlier native clients send no id, and keep the bug.
