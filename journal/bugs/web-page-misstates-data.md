# The page showed stale, expired or deleted data as complete, and ranked unlike a summary (B62)

**Found by** a tester of the page, in Chromium.

| Symptom | Cause | Fix |
|---|---|---|
| A value near the largest double froze the tab, or read "Infinity" | Chart.js's axis overflowed, and so did the rounding of the text | Such an axis is divided by 1e10, and the text is rounded as text |
| The tail kept expired and deleted events under "Complete" | It only ever asked for newer events | Each poll also asks whether its oldest row's range is still retained, and loads all rows again if not |
| The table and the events had no notice of an expiry | A read with the default start reports none | They show the story's `retained_from`, and the charts say if their reads skipped events |
| The tail stayed green while the coordinator was silent | Its requests had no timeout | It says so after 3 s, and sends another request after 15 s |
| Equal values ranked differently on each reload; sums without values ranked as 0 | No tie-break, and JSON has null for an overflow | Ties follow the servers' order, and an overflow counts as infinite |
| A URL lost its sort column | The default metrics come from the last events | The URL's sort and axis are always among them |
| A long run looked stopped | Means count only final events | Its provisional events follow them |
| Elapsed time began at the range's start | It counted from the first loaded event | It counts from the run's first event |
| A filter after "Older" found nothing | The page's `end` stayed | A filter starts at the newest events |
| NaN steps were a solid line | They were skipped | They interrupt the line, except among means |
| 0.99999991 and 0.99999997 both read "1" | Six digits | Values of a column that would read the same get all digits |
| U+202E reversed its cell, and a run id of 128 characters widened the page | The text was shown as it was, and the legend did not wrap | The two direction overrides are shown as escapes, and the legend wraps |
| A story named `..` hid all claims of its chronicle | A browser cannot request that name, which ended the loop over the stories | The others are loaded, with the note that the claims are incomplete |

**What remains.** The sign of an overflowed sum of mixed signs is guessed from its extremes.

**Tests.** Ten in `tests/integration/http_api/test_web_page.py`, from `test_huge_values_are_drawn` on.
