# The web page

A browser showed the cluster's health, and no event, run or chart. [The manual](../docs/user/web-page.md) describes the page.

## Libraries

Only the chosen one was tried.

| Chart library | Source | Verdict |
|---|---|---|
| uPlot | npm | Built for speed, but the server's build would need Node.js. Its lines share one x array, and runs do not |
| dygraphs 2.2 | Debian | Its lines share their x values too, and its legend is HTML made from labels |
| **Chart.js 3.9** | Debian | Each line has its own points, and all text is drawn on the canvas, so a run's name cannot become markup. 200 KB |

CMake embeds the library and the page's modules in the program. There is no bundler, framework or lock file. Node.js is needed only for `make lint`,
where ESLint also forbids `innerHTML`. The state is in the URL's fragment, which never reaches the server or a proxy's log.

## What the table reads

Summaries need the names of the fields. `latest` would find them, but returns an event for every run and kind. Instead the page summarizes by kind, and reads the last 100 events of each.

One summary returns all runs: 5.2 MB for 6,000 runs with five metrics. Sorting and filtering then need no request, and only 100 rows become elements.
The alternative, a summary with `limit=100` for each click, cannot sort by claim state or filter by a substring. Above 20,000 runs the page does let the server sort.

## What a chart reads

A summary with buckets is bounded for any run. But a file that is appended at once gets nearly equal timestamps: a run of 20,000 steps
became 21 points. So a run of up to 5,000 events is replayed with `field=`, and one of up to 100,000 too if it fills fewer than 100 buckets. Only a replay has provisional events and `occurred_at`.

Ten runs of 5,000 points in four or five charts took 270 to 420 ms to draw. Keeping the extremes of 250 groups for each line took that to 120 to 230 ms.

## The tail polls

A follow was the obvious source. But `EventSource` cannot send a token, and a follow delivers every event: on a story with 200,000 events/s, the page would fall ever further behind.
The tail asks for the last 100 events above its previous `complete_through`, twice a second. Its cost does not depend on the story's rate, and a
reconnection is only the next poll. It shows an event up to 500 ms later than a follow would.

Paging has a similar trap. `end` is exclusive and events may share a timestamp, so a page must not end among those.

## Speed

The manual has the [times of the views](../docs/user/web-page.md#speed). In a first visit with 3 million events, the summary by kind took 0.2 s, that by run 1.4 s,
and the five charts' replays 0.5 s. In the second, the summaries took 20 and 75 ms, and the replays 0.3 to 0.45 s. The claims load beside the charts, in 0.15 s.
