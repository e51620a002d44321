"""Draws results/growth.svg from the figures beside it."""

import json
from pathlib import Path

from matplotlib import pyplot

RESULTS = Path(__file__).parent / "results"
SOURCES = {"processes on one machine": "growth.jsonl", "simulated": "growth-simulated.jsonl"}
# For each panel, the name of its figure in each source, or None if that source does not have it.
PANELS = {
    "Idle bytes a second from a node\n(simulated: frames only, no headers or heartbeats)": (
        "idle_bytes_a_second",
        "idle_frame_bytes_a_second",
    ),
    "An idle node's own memory, MiB": ("memory_mib", None),
    "An idle node's connections, mean": ("connections", "connections"),
    "Seconds until all know all\n(simulated nodes start at 1,000 a second)": ("joined_s", "joined_s"),
    "Owner's messages for a 200 x 200 shuffle": ("owner_messages", None),
    "Cores that all the idle nodes use": ("idle_cores_in_all", None),
}


def main() -> None:
    pyplot.rcParams |= {"svg.fonttype": "none", "svg.hashsalt": "growth", "font.size": 9}
    figure, panels = pyplot.subplots(2, 3, figsize=(12, 6), sharex=True, layout="constrained")
    for panel, (title, names) in zip(panels.flat, PANELS.items(), strict=True):
        for (label, file), name in zip(SOURCES.items(), names, strict=True):
            rows = [json.loads(line) for line in (RESULTS / file).read_text().splitlines()]
            if points := [(row["nodes"], row[name]) for row in rows if name in row]:
                panel.plot(*zip(*points, strict=True), "o-", label=label)
        panel.set(title=title, xscale="log", xlabel="nodes", ylim=(0, 1.15 * panel.get_ylim()[1]))
    panels.flat[0].legend()
    figure.savefig(RESULTS / "growth.svg", metadata={"Date": None, "Creator": None})


if __name__ == "__main__":
    main()
