"""Judges a soak. The first quarter of the time is a warm-up, and the first third of the rest is compared with the last.

Load comes and goes, and can only add to a gauge. So each third is judged by its lower quartile, which a leak raises and
a burst of load does not.
"""

import statistics
from bisect import bisect
from collections import Counter, defaultdict
from collections.abc import Iterator
from dataclasses import dataclass
from itertools import pairwise

from check.history import History

_MIB = 1 << 20
# How much each gauge may rise: a share of its earlier level, plus an amount. The limits on times are loose, because the
# machine may be shared.
_TOLERANCE = {
    "private bytes": (0.1, 2 * _MIB),
    "shared bytes, mapped": (0.1, 8 * _MIB),
    "shared bytes, held": (0.1, 8 * _MIB),
    "disk bytes": (0.1, 8 * _MIB),
    "descriptors": (0, 5),
    "mappings": (0.05, 10),
    "threads": (0, 2),
    "processes": (0, 2),
    "files": (0, 5),
    "seconds a job": (0.5, 0.02),
    "CPU seconds a job": (0.3, 0.002),
}
# The limit allows for two logs, each with one rotated file, and for the line that takes a file over its 4 MiB.
_LOG_BYTES = 17 * _MIB
_FEWEST_SAMPLES, _SAMPLES_A_RATE = 3, 5

_Points = list[tuple[float, float]]


@dataclass(frozen=True)
class Trend:
    subject: str
    gauge: str
    # The gauge's level in each third of the run that has enough samples.
    levels: list[float]

    @property
    def problem(self) -> str:
        share, amount = _TOLERANCE[self.gauge]
        if len(self.levels) < 3:
            return "too few samples"
        return "grew" if self.levels[-1] > self.levels[0] * (1 + share) + amount else ""

    def __str__(self) -> str:
        unit, scale = (" (MiB)", _MIB) if "bytes" in self.gauge else ("", 1)
        levels = "".join(f"{level / scale:>10.4g}" for level in self.levels)
        return f"{self.subject:<30}{self.gauge + unit:<28}{levels}  {self.problem}".rstrip()


def findings(history: History) -> Iterator[str]:
    yield from (event["message"] for event in history.events["surprise"])
    if not (history.events["sample"] and history.events["job"]):
        yield "Nothing was sampled, or no job ended"
    yield from (str(trend) for trend in trends(history) if trend.problem)
    overgrown = {
        each["subject"] for each in history.events["sample"] if each["gauges"].get("log bytes", 0) > _LOG_BYTES
    }
    yield from (f"The logs of {subject} were not rotated" for subject in sorted(overgrown))


def trends(history: History) -> Iterator[Trend]:
    times = [event["time"] for event in history.events["sample"]]
    for (subject, gauge), points in sorted(_series(history).items()) if times else []:
        edges = [times[0] + (times[-1] - times[0]) * quarter / 4 for quarter in range(1, 5)]
        thirds = [[value for time, value in points if start < time <= end] for start, end in pairwise(edges)]
        yield Trend(subject, gauge, [statistics.quantiles(each)[0] for each in thirds if len(each) >= _FEWEST_SAMPLES])


def report(history: History) -> bool:
    """Prints the trends, and returns whether every answer was right and no gauge grew."""
    print(*trends(history), sep="\n")
    killed = Counter(event["what"] for event in history.events["killed"])
    print(f"{len(history.events['job']):,} jobs; {killed['workers']} workers and {killed['nodes']} nodes killed")
    found = list(findings(history))
    for finding in found:
        print(f"VIOLATION: {finding}")
    return not found


def _series(history: History) -> dict[tuple[str, str], _Points]:
    series: dict[tuple[str, str], _Points] = defaultdict(list)
    for job in history.events["job"]:
        series[job["kind"], "seconds a job"].append((job["time"], job["seconds"]))
        series[job["kind"], "CPU seconds a job"].append((job["time"], job["cpu"]))
    ended = [job["time"] for job in history.events["job"]]
    for subject, samples in history.grouped("sample", "subject").items():
        for sample in samples:
            for gauge in sample["gauges"].keys() & _TOLERANCE:
                series[subject, gauge].append((sample["time"], sample["gauges"][gauge]))
        # A node works for all jobs at once, so its CPU time is divided among the jobs that ended in the period.
        for old, new in pairwise([each for each in samples if "cpu" in each][::_SAMPLES_A_RATE]):
            jobs = max(1, bisect(ended, new["time"]) - bisect(ended, old["time"]))
            series[subject, "CPU seconds a job"].append((new["time"], (new["cpu"] - old["cpu"]) / jobs))
    return series
