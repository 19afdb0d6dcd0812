"""The lab's campaign start: its machines, traffic and phases at full size, and their scaling to other sizes."""

import itertools

FULL_SIZE_HOST_COUNTS = {
    "keeper": 80,
    "merger": 26,
    "archive": 10,
    "coordinator": 5,
    "etcd": 3,
    "follower": 12,
    "load": 120,
}
MIN_HOST_COUNTS = {"keeper": 3, "merger": 2, "follower": 2}
# The peak is the sum of --ramp-rate and --hot-rate, and the hot story's writers are additional.
FULL_SIZE_TRAFFIC = {
    "--rate": 300_000,
    "--ramp-rate": 1_000_000,
    "--hot-rate": 200_000,
    "--writers": 5000,
    "--hot-writers": 1000,
    "--readers": 900,
    "--stories": 1000,
    "--hot-followers": 3,
    "--hot-filtered-followers": 100,
}
DEFAULT_PHASE_SECONDS = {
    "normal": 15,
    "campaign/ramp": 5,
    "campaign/early": 15,
    "campaign/steady": 30,
    "keeper-pause": 15,
    "power-loss": 20,
}


def assign_roles(names: list[str]) -> dict[str, list[str]]:
    """Divides hosts among the roles in the proportions of the full size. The remainder generates load."""
    scale = len(names) / sum(FULL_SIZE_HOST_COUNTS.values())
    counts = {
        role: max(MIN_HOST_COUNTS.get(role, 1), round(count * scale)) for role, count in FULL_SIZE_HOST_COUNTS.items()
    }
    counts["etcd"] = 3 if counts["etcd"] > 1 else 1
    counts["load"] += len(names) - sum(counts.values())
    if counts["load"] < 1:
        raise SystemExit(
            f"{len(names)} hosts are too few for the roles; at least {len(names) - counts['load'] + 1} are needed"
        )
    remaining_names = iter(names)
    return {role: list(itertools.islice(remaining_names, count)) for role, count in counts.items()}


def compute_phase_ranges(phase_seconds: dict[str, int]) -> dict[str, range]:
    """Returns the seconds of each phase, counted from the end of the warm-up."""
    boundaries = itertools.accumulate(phase_seconds.values(), initial=0)
    return dict(zip(phase_seconds, itertools.starmap(range, itertools.pairwise(boundaries)), strict=True))


def make_traffic_arguments(scale: float, phases: dict[str, range]) -> list[str]:
    """Returns the options of `storylog bench` for `scale` times the full load."""
    ramp = phases["campaign/ramp"]
    return [
        *(f"{option}={max(1, round(value * scale))}" for option, value in FULL_SIZE_TRAFFIC.items()),
        *(f"--phase={seconds.start}:{name}" for name, seconds in phases.items() if seconds),
        f"--duration={sum(map(len, phases.values()))}s",
        f"--ramp-start={ramp.start}s",
        f"--ramp-duration={len(ramp)}s",
        f"--hot-start={ramp.start}s",
        f"--hot-ramp-duration={len(ramp)}s",
        "--create-stories",
    ]
