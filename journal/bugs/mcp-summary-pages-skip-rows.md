# The pages of an MCP summary skipped retained rows (B59)

**Found by** a tester of the connectors, in a story whose oldest runs expired between two pages.

**Symptom.** 100 retained runs were on no page, and every page was `complete`.

**Cause.** A page is an offset into a summary that is computed again. With the default start, that summary had lost its first rows.

**Fix.** `next_page` has a hash of the groups before its offset, and the call is `EXPIRED` if they differ. If they are the same, every other group is on this page or a later one, whatever the order.
Pinning the start, the obvious fix, fails every second page of a story that expires continuously, and misses the stories that `skip_expired` and `skip_lost` leave out. Saving the whole summary needs unbounded memory.

**Test.** `test_summary_page_fails_if_earlier_rows_have_expired`.
