# No window for keeper stamps

## Problem

A trace of fe43a34 at 50,000 events/s had a median time-to-final of 25 ms. The acceptance window took 15 ms of that, and the
minimum page interval 5 ms. Only supplied timestamps need the window, and the lab's traffic has none.

## Design

A default window is narrow until the story's first supplied timestamp; [finality](../docs/internals/finality.md#narrow-windows)
has the rule. These choices were made by reasoning, and only the chosen side was built.

| Question | Choice | Rejected, and why |
|---|---|---|
| What narrows | Only the past half | Both halves. Id registration and lost ranges rely on a window end that is known in advance, and a future timestamp delays nobody |
| Closed time of a narrow shard | The entry's clock + 1 ns | The clock itself. The last stamp can equal it, and would wait a whole tick |
| Who widens | The shard's leader, in the append's own entry. It then asks a coordinator to widen the rest | The client, through a coordinator. A short-lived client could exit first, and each append during that round trip would be refused |
| Where the wider window starts | At the last entry's clock, if all entries are applied | The leader's current clock, which refuses every first timestamp in the past |
| Watches | The keeper sends closed times, and reports a widening as a change | The client subtracts a cached window, which reports an open range as final after a widening |
| `stories.acceptance_window` | Its default is `0s`, and any other value gives a fixed window | Narrowing a configured window, which would break the clusters that set it in order to supply timestamps |

The cost is that a story's first supplied timestamp is usually refused if it lies in the past and the partition is busy. No
design avoids that, because readers have been told that the range is final. An explicit window does, and `story create
--acceptance-window 15ms` also widens an existing story.

The leader must not compute a closed time from its current clock and a narrow record: a widening in the same entry starts
earlier. Id horizons and `window_start` therefore use `get_window_start`, which holds either way.

## Gain

3 keepers, 250 writers, 38 stories and readers, 50,000 events/s, with the tick. Three alternating runs of 5 s on an otherwise
idle machine of 32 cores. Each row adds one change.

| Variant | Median time-to-final, ms | p99, ms | Pages per keeper and second | Keepers' µs per event |
|---|---|---|---|---|
| A window of 15 ms, and pages of at least 10 ms | 33, 31, 35 | 53, 45, 52 | 930-1,000 | 25-28 |
| One page per commit | 27, 27, 27 | 36, 35, 35 | 1,450-1,470 | 26-28 |
| A narrow window | 10, 10, 10 | 16, 16, 16 | 1,450-1,460 | 26-27 |

In the first and third run of the first row, one keeper chose the 20 ms tick, so the second run is the fair comparison: one page
per commit gains 9 ms at p99. It replaced `keeper.page_interval` and `keeper.shard_pages_per_second`.

## Deliberate bugs

The simulation now delays supplied timestamps by a random time, so that windows widen during faults and handoffs. It catches
`widening_reopens_closed_range` in 2 of the first 30 seeds. Unit tests catch `widening_ignores_uncommitted_entries` and
`watch_misses_widening`.
