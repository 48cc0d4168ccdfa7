# A repeated import was slow at a long round trip

**Found by** a model tester, as a lead: 100,000 rows took over 70 s at a round trip of 600 ms. With rows of 200 bytes, an import and its repetition did not end within 110 s.

**Cause.** An import compares an export with the stored rows until one differs. It sent one request for each row, and waited for all of them after each 64 KiB.

**Fix.** It compares up to 4 MiB at once, in requests of up to 128 rows of one partition. The two imports now take 31 and 40 s, in a debug build behind a delaying proxy (one run).

**Test.** None asserts the time, because the command runs only as a real process. `import_of_new_rows_expires_no_key` covers the comparison. **Cost.** About 10 MiB in the command.
