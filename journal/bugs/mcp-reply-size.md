# An MCP reply could exceed 64 KiB

- **Found by** independent testers of the connectors and of the promises.
- **Symptom.** A replay's reply had 115,365 bytes in a chronicle with 2,500 deleted stories, and 77 KB after a restore of 700 stories. Full pages had up to 65,720 bytes.
- **Cause.** `_EventPage` counted only events. Summaries and claim listings likewise counted only their rows, and errors and `get_usage` had no limit.
- **Fix.** A binary search finds the most items for which the whole encoded reply fits. Each list of a verdict or error gets at most 8 KiB. A cut list is marked and has its full
  length, so it hides nothing, and the new tool `get_list_page` pages through the copy that the server keeps.
- **Rejected.** Paging the lists through `replay`'s own `next_page` would repeat all of their pages for each page of events, and would not serve summaries or errors.
- **Failed attempt.** A stateless tool listed both through a replay that selects no event. Such a replay reads no pack, so it missed a lost range that the real replay had reported.
- **Tests.** `test_size_limit_includes_skipped_stories`, `test_size_limit_includes_the_verdict` and `test_size_limit_includes_the_lost_ranges_of_an_error`.

Medians of 11 calls in ms, in two alternating runs on a busy machine with a local cluster:

| Call | Before | After | Reply in bytes, before and after |
|---|---|---|---|
| A replay of one event | 4.0, 3.4 | 6.4, 3.3 | 501 and 501 |
| A full page of events of 100 bytes | 14, 13 | 18, 13 | 65,561 and 65,258 |
| The same with 1,024 `run_ids` | 17, 18 | 21, 18 | The same |
| A chronicle with 2,500 deleted stories | 73, 68 | 75, 63 | 117,903 and 8,689 |
| An append of 1 MB | 59, 48 | 52, 47 | 123 and 123 |
