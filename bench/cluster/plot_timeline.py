#!/usr/bin/env python3
"""Converts the output of `report.py --timeline` on standard input to an SVG plot on standard output."""

import argparse
import html
import json
import math
import sys
from collections.abc import Callable, Iterator

WIDTH, HEIGHT = 860, 420
LEFT, RIGHT = 80, 845
LATENCY_TOP, LATENCY_BOTTOM = 55, 275
RATE_TOP, RATE_BOTTOM = 300, 390
LATENCY_TICKS_MS = (10, 50, 500, 5000, 200_000)
SERIES = (
    ("time_to_final_p99_us", "p99 time-to-final, all", "#0072b2"),
    ("filtered_p99_us", "p99, filtered followers", "#56b4e9"),
    ("ack_p99_us", "p99 acknowledgement", "#cc79a7"),
    ("worst_freeze_us", "worst story's freeze", "#d55e00"),
    ("acknowledged", "acknowledged events/s", "#009e73"),
)


def compute_latency_y(microseconds: float) -> float:
    lowest, highest = LATENCY_TICKS_MS[0], LATENCY_TICKS_MS[-1]
    fraction = math.log(min(max(microseconds / 1000, lowest), highest) / lowest, highest / lowest)
    return LATENCY_BOTTOM - fraction * (LATENCY_BOTTOM - LATENCY_TOP)


def draw_text(x: float, y: float, text: str, anchor: str = "start", color: str = "#333") -> str:
    return f'<text x="{x:.0f}" y="{y:.0f}" text-anchor="{anchor}" fill="{color}">{html.escape(text)}</text>'


def draw_line(points: list[tuple[float, float]], color: str) -> str:
    coordinates = " ".join(f"{x:.0f},{y:.0f}" for x, y in points)
    return f'<polyline fill="none" stroke="{color}" points="{coordinates}"/>'


def draw_plot(rows: list[dict[str, int]], marks: list[tuple[str, str]]) -> Iterator[str]:
    peak_rate = max(row["offered"] for row in rows)

    def compute_x(second: float) -> float:
        return LEFT + second / len(rows) * (RIGHT - LEFT)

    def compute_rate_y(rate: float) -> float:
        return RATE_BOTTOM - rate / peak_rate * (RATE_BOTTOM - RATE_TOP)

    ticks = [(compute_latency_y(tick * 1000), f"{tick:,} ms") for tick in LATENCY_TICKS_MS]
    ticks += [(compute_rate_y(rate), f"{rate / 1e6:.2g} M/s") for rate in (0, peak_rate / 2, peak_rate)]
    for y, label in ticks:
        yield draw_line([(LEFT, y), (RIGHT, y)], "#ddd") + draw_text(LEFT - 5, y + 4, label, "end")
    for tick in range(0, len(rows), 30):
        yield draw_text(compute_x(tick), RATE_BOTTOM + 18, f"{tick} s", "middle")
    for index, (second, label) in enumerate(marks):
        x, y = compute_x(float(second)), 36 + index % 2 * 14
        yield draw_line([(x, y - 10), (x, RATE_BOTTOM)], "#999") + draw_text(x + 3, y, label)
    for index, (key, label, color) in enumerate(series for series in SERIES if series[0] in rows[0]):
        compute_y: Callable[[float], float] = compute_latency_y if key.endswith("_us") else compute_rate_y
        yield draw_text(LEFT + index * 155, 16, label, color=color)
        yield draw_line([(compute_x(row["second"]), compute_y(row[key])) for row in rows], color)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--mark", nargs=2, action="append", default=[], metavar=("SECOND", "LABEL"))
    marks = parser.parse_args().mark
    rows = [json.loads(line) for line in sys.stdin if line.startswith('{"second"')]
    if not rows:
        sys.exit("standard input has no timeline rows")
    print(f'<svg xmlns="http://www.w3.org/2000/svg" viewBox="0 0 {WIDTH} {HEIGHT}" style="font: 12px sans-serif">')
    print('<rect width="100%" height="100%" fill="white"/>', *draw_plot(rows, marks), "</svg>", sep="\n")


if __name__ == "__main__":
    main()
