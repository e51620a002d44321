"""Runs the main job on Treadle, Ray, Dask and Spark, keeps the figures as JSON, and draws the README's chart from them.

    python compare.py                       everything that is installed: about 20 minutes, and 60 GiB for Ray
    python compare.py treadle dask          only these systems; the others keep their old figures
    python compare.py --peers-python PATH   Ray, Dask and Spark are in another environment
    python compare.py --draw                only the chart, from the JSON

`pip install '.[bench]'` installs the peers and Matplotlib; Spark also needs Java. Use a machine that is otherwise idle.
Every run is a new driver with a fresh seed, and one whose answer is wrong ends the comparison.
"""

import argparse
import datetime
import json
import os
import shutil
import statistics
import sys
from dataclasses import dataclass
from pathlib import Path
from typing import Any

from local import BENCH, TREADLE, cluster, output_of

OURS, PLAIN_PEER, REWRITTEN_PEER = "#1f6feb", "#57606a", "#afb8c1"

Results = dict[str, Any]


@dataclass(frozen=True)
class Contender:
    label: str
    colour: str
    # The script and its options. The job's size is appended as the last argument.
    command: str
    # The packages that must be installed. The version of the first is recorded.
    packages: tuple[str, ...]
    nodes: int = 0

    @property
    def is_ours(self) -> bool:
        return self.packages[0] == "treadle"


CONTENDERS = {
    "treadle": Contender("Treadle, as written", OURS, "shuffle.py --size", ("treadle",)),
    "treadle-nodes": Contender(
        "Treadle, as written: 32 nodes, 2 copies, encrypted", OURS, "shuffle.py --size", ("treadle",), nodes=32
    ),
    "ray-coarse": Contender("Ray, shrunk by hand to 64 x 64", REWRITTEN_PEER, "peers.py ray-coarse", ("ray",)),
    "spark": Contender("Spark, rewritten", REWRITTEN_PEER, "peers.py spark-arrow", ("pyspark", "pyarrow", "pandas")),
    "dask": Contender("Dask, rewritten", REWRITTEN_PEER, "peers.py dask-p2p", ("distributed", "pyarrow", "pandas")),
    "ray": Contender("Ray, as written", PLAIN_PEER, "shuffle.py --runtime ray --size", ("ray",)),
}


def installed_versions(python: str) -> dict[str, str]:
    listing = "import importlib.metadata as m, json; print(json.dumps({d.name: d.version for d in m.distributions()}))"
    ours = output_of(TREADLE, "--version")[-1].split()[-1]
    return json.loads(output_of(python, "-c", listing)[-1]) | {"treadle": ours}


def measure(contender: Contender, args: argparse.Namespace) -> Results | None:
    python = sys.executable if contender.is_ours else args.peers_python
    versions = installed_versions(python)
    missing = [package for package in contender.packages if package not in versions]
    if "pyspark" in contender.packages and not (shutil.which("java") or os.environ.get("JAVA_HOME")):
        missing.append("Java")
    if missing:
        print(f"{contender.label}: skipped, as {python} lacks {', '.join(missing)}", flush=True)
        return None
    runs, (script, *options) = [], contender.command.split()
    with cluster(contender.nodes):
        for _ in range(args.runs):
            runs.append(json.loads(output_of(python, BENCH / script, *options, args.size)[-1]))
            print(f"{contender.label}: {runs[-1]['wall_s']} s, floor {runs[-1]['floor_s']} s", flush=True)
    return {"version": versions[contender.packages[0]], "date": datetime.date.today().isoformat(), "runs": runs}


def compare(args: argparse.Namespace) -> None:
    setting = {"size": args.size, "cores": len(os.sched_getaffinity(0))}
    results = json.loads(args.results.read_text()) if args.results.exists() else {}
    if results.get("setting") != setting:
        results = {"setting": setting, "contenders": {}}
    for name in args.contenders or CONTENDERS:
        if figures := measure(CONTENDERS[name], args):
            results["contenders"][name] = figures
            args.results.parent.mkdir(exist_ok=True)
            args.results.write_text(json.dumps(results, indent=1) + "\n")


def draw(results: Results, chart: Path) -> None:
    try:
        import matplotlib.pyplot as plt
    except ImportError:
        sys.exit("The figures are saved. To draw them, install matplotlib and run this again with --draw.")
    runs = {name: figures["runs"] for name, figures in results["contenders"].items()}
    seconds = {name: sorted(run["wall_s"] for run in each) for name, each in runs.items()}
    medians = {name: statistics.median(each) for name, each in seconds.items()}
    floor = statistics.median(run["floor_s"] for each in runs.values() for run in each)
    size, cores = results["setting"]["size"], results["setting"]["cores"]

    plt.rcParams["svg.hashsalt"] = "treadle"  # The same figures give the same file.
    figure, axes = plt.subplots(figsize=(9, 1.3 + 0.42 * len(runs)), layout="constrained")
    for name in sorted(medians, key=medians.__getitem__, reverse=True):
        contender, median, least, most = CONTENDERS[name], medians[name], seconds[name][0], seconds[name][-1]
        bars = axes.barh(contender.label, median, height=0.65, color=contender.colour)
        spread = f"{least:.2f} to {most:.2f}, {len(runs[name])} runs" if len(runs[name]) > 1 else "1 run"
        axes.bar_label(bars, [f"{median:#.3g}".rstrip(".") + f" s  ({spread})"], padding=5)
    axes.margins(x=0.35)
    axes.spines[["top", "right"]].set_visible(False)
    axes.tick_params(axis="y", length=0)
    axes.set_xlabel(f"Seconds: median (range). The job's own Python takes {floor:.2g} s.")
    figure.suptitle(f"A {size:,} x {size:,} shuffle on one machine of {cores} cores", fontweight="bold")
    figure.savefig(chart, metadata={"Date": None} if chart.suffix == ".svg" else None)
    print(f"Drew {chart}")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("contenders", nargs="*", metavar="CONTENDER", help=", ".join(CONTENDERS))
    parser.add_argument("--draw", action="store_true", help="run nothing")
    parser.add_argument("--peers-python", type=os.path.abspath, default=sys.executable)
    parser.add_argument("--runs", type=int, default=3)
    parser.add_argument("--size", type=int, default=2000, help="the number of maps, and of reduces")
    parser.add_argument("--results", type=Path, default=BENCH / "results" / "comparison.json")
    parser.add_argument("--chart", type=Path, default=BENCH.parent / "docs" / "comparison.svg", help="SVG or PNG")
    args = parser.parse_args()
    if unknown := set(args.contenders) - set(CONTENDERS):
        parser.error(f"unknown contenders: {', '.join(sorted(unknown))}")
    if not args.draw:
        compare(args)
    if not args.results.exists():
        sys.exit(f"There are no figures in {args.results} to draw.")
    draw(json.loads(args.results.read_text()), args.chart)


if __name__ == "__main__":
    main()
