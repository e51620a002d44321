"""Times each interface that users call, on a small, a middling and a large input. Every answer is checked.

    python interfaces.py                       every case, each on a node of its own
    python interfaces.py --nodes 4 shuffle     the cases whose names have this word, on four nodes of two CPUs
    python interfaces.py --nodes 1 --remote    as a driver on a machine that has no node
    python interfaces.py --runtime ray         the same programs on Ray

Each case prints a line of JSON, with the seconds for each size. The large input is eight times the middling one, so a
`growth` well over 8 means that the cost is superlinear. To time another release, put it on PYTHONPATH.
"""

import argparse
import contextlib
import importlib
import json
import os
import subprocess
import sys
import tempfile
import time
from collections.abc import Iterator

from interface_cases import calls, commands, libraries, objects, shuffles  # noqa: F401
from interface_cases.registry import CASES, Case, Runtime


def seconds_of(case: Case, ray: Runtime, size: int) -> float:
    steps = case.program(ray, size)
    next(steps)
    started = time.perf_counter()
    next(steps, None)
    return round(time.perf_counter() - started, 5)


def measure(name: str, runtime: str, shrink: int) -> None:
    ray, case = importlib.import_module(runtime), CASES[name]
    case = case._replace(large=max(case.large // shrink, 8 * case.small))
    if runtime == "treadle" and name.startswith("modin"):
        ray.install_as_ray()
    ray.init()
    first = seconds_of(case, ray, case.small)
    small = sorted(seconds_of(case, ray, case.small) for _ in range(5))[2]
    middling, large = (seconds_of(case, ray, size) for size in (case.large // 8, case.large))
    figures = {"first": first, "small": small, "middling": middling, "large": large}
    print(
        json.dumps({"case": name, "sizes": [case.small, case.large], **figures, "growth": round(large / middling, 1)})
    )


@contextlib.contextmanager
def environment(nodes: int, is_remote: bool) -> Iterator[dict[str, str]]:
    with tempfile.TemporaryDirectory(prefix="treadle-") as home:
        os.environ.pop("TREADLE_ADDRESS", None)
        os.environ["TREADLE_HOME"] = home
        if not nodes:
            yield dict(os.environ)
            return
        key = f"{home}/cluster.key"
        commands.treadle("key", key)
        try:
            address = commands.treadle("up", "--nodes", nodes, "--cpus", 2, "--key-file", key).split()[-1]
            elsewhere = {"TREADLE_HOME": f"{home}/elsewhere"} if is_remote else {}
            yield os.environ | {"TREADLE_ADDRESS": address, "TREADLE_KEY_FILE": key} | elsewhere
        finally:
            commands.treadle("down")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--runtime", choices=["treadle", "ray"], default="treadle")
    parser.add_argument("--nodes", type=int, default=0, help="start this many nodes; the commands need at least one")
    parser.add_argument("--remote", action="store_true", help="connect to them over TLS")
    parser.add_argument("--shrink", type=int, default=1, help="divide the middling and large inputs by this")
    parser.add_argument("--timeout", type=float, default=120, help="the seconds after which a case is given up")
    parser.add_argument("--here", help=argparse.SUPPRESS)
    parser.add_argument("words", nargs="*", metavar="WORD", help=", ".join(CASES))
    args = parser.parse_args()
    if args.here:
        return measure(args.here, args.runtime, args.shrink)
    failed = []
    for name in CASES:
        if not any(word in name for word in args.words or [""]) or (name.startswith("command") and not args.nodes):
            continue
        command = [sys.executable, __file__, "--runtime", args.runtime, "--shrink", str(args.shrink), "--here", name]
        with environment(args.nodes, args.remote) as variables:
            try:
                subprocess.run(command, env=variables, timeout=args.timeout, check=True)
            except subprocess.SubprocessError as error:
                failed.append(name)
                print(json.dumps({"case": name, "error": type(error).__name__}), flush=True)
    sys.exit(f"These cases failed: {', '.join(failed)}" if failed else 0)


if __name__ == "__main__":
    main()
