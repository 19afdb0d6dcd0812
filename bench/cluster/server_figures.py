"""Reduces the samples of one role in one range of seconds to figures by host."""

import math
import re
from collections import defaultdict

from samples import Sample, group_by_host

Figures = dict[str, float]
# The cumulative count of samples by upper bound.
Histogram = dict[float, float]
LABEL_PATTERN = re.compile(r'(\w+)="([^"]*)"')
# Series that differ only in other labels, such as the partition, are added up.
DISTINCT_LABELS = ("method", "kind", "reason")


def summarize_usage(samples: list[Sample], role: str, seconds: range) -> dict[str, Figures]:
    """Returns the rate of each counter and the maximum of each gauge."""
    figures_by_host = {}
    for host, host_samples in group_by_host(samples, role, seconds).items():
        first, last = host_samples[0], host_samples[-1]
        elapsed_seconds = last["time"] - first["time"]
        rates = {name: (value - first["counters"][name]) / elapsed_seconds for name, value in last["counters"].items()}
        maxima = {name: max(sample["gauges"][name] for sample in host_samples) for name in last["gauges"]}
        figures_by_host[host] = rates | maxima
    return figures_by_host


def estimate_quantile(histogram: Histogram, quantile: float) -> float:
    """Interpolates within a bucket. In the unbounded one, the result is its lower bound."""
    rank = quantile * histogram[math.inf]
    lower_bound = lower_count = 0.0
    for upper_bound, count in sorted(histogram.items())[:-1]:
        if count >= rank:
            return lower_bound + (upper_bound - lower_bound) * (rank - lower_count) / (count - lower_count)
        lower_bound, lower_count = upper_bound, count
    return lower_bound


def compare_metrics(first: Sample, last: Sample) -> Figures:
    figures: Figures = defaultdict(float)
    histograms: dict[str, Histogram] = defaultdict(lambda: defaultdict(float))
    for series, value in last["metrics"].items():
        name = series.partition("{")[0].removeprefix("storylog_")
        labels = dict(LABEL_PATTERN.findall(series))
        prefix = "".join(f"{labels[label]}:" for label in DISTINCT_LABELS if label in labels)
        increase = value - first["metrics"].get(series, 0)
        if "le" in labels:
            histograms[prefix + name.removesuffix("_seconds_bucket")][float(labels["le"])] += increase
        elif name.endswith("_total"):
            figures[f"{prefix}{name.removesuffix('_total')}/s"] += increase / (last["time"] - first["time"])
        elif not name.endswith(("_sum", "_count", "_info")):
            figures[prefix + name] += value
    for name, histogram in histograms.items():
        if histogram[math.inf] > 0:
            figures |= {
                f"{name}_p{percent}_ms": 1000 * estimate_quantile(histogram, percent / 100) for percent in (50, 99)
            }
    return dict(figures)


def summarize_metrics(samples: list[Sample], role: str, seconds: range) -> dict[str, Figures]:
    """Returns the rate of each counter, the last value of each gauge and the quantiles of each histogram."""
    samples_by_host = group_by_host(samples, role, seconds)
    return {host: compare_metrics(first, last) for host, (first, *_, last) in samples_by_host.items()}
