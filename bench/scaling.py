"""Gives a cluster of two nodes a long job under `treadle scale`, and times its growth and its return to two.

The tasks sleep, so the cluster needs few cores. Their results cannot be recomputed, and are read only at the end.
The last line printed is the result, as JSON.
"""

import argparse
import hashlib
import json
import os
import subprocess
import sys
import time
from pathlib import Path
from typing import Any

sys.path.insert(0, str(Path(__file__).parents[1] / "tests"))

import treadle
from faultkit import Fleet
from support import eventually

COMMAND = str(Path(sys.executable).with_name("treadle"))


@treadle.remote(max_retries=0, num_returns=2)
def work(seconds: float, size: int) -> tuple[bytes, bytes]:
    time.sleep(seconds)
    value = os.urandom(size)
    return value, hashlib.blake2b(value).digest()


def seconds_until_size(nodes: int) -> float:
    began = time.monotonic()
    eventually(lambda: sum(node["Alive"] for node in treadle.nodes()) == nodes, within_s=600)
    return round(time.monotonic() - began, 1)


def measure(options: argparse.Namespace) -> dict[str, Any]:
    node = f"{COMMAND} node --cpus=1 --object-store-memory=1GiB --join=$TREADLE_JOIN"
    with Fleet(object_store_memory="1GiB") as fleet, treadle.init(fleet.start(2)[0].address):
        start = f"sleep {options.start_up}; TREADLE_LOG=warn {node} --dir={fleet.folder}/$TREADLE_MACHINE_NAME"
        command = [COMMAND, "scale", f"--address={fleet.members[0].address}", f"--start={start}", "--stop=true"]
        scaler = subprocess.Popen([*command, "--cpus=1", "--min=2", f"--max={options.max}"], stdout=subprocess.DEVNULL)
        try:
            began, count = time.monotonic(), int(options.work / options.task)
            values, digests = zip(
                *(work.remote(options.task, options.bytes // count) for _ in range(count)), strict=True
            )
            result: dict[str, Any] = {"grown_s": seconds_until_size(options.max)}
            expected = treadle.get(list(digests))
            result |= {"job_s": round(time.monotonic() - began, 1), "shrunk_s": seconds_until_size(2)}
            result["machines_started"] = len(treadle.nodes()) - 2
            return result | {"is_right": [hashlib.blake2b(it).digest() for it in treadle.get(list(values))] == expected}
        finally:
            scaler.kill()


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--max", type=int, default=30)
    parser.add_argument("--start-up", type=float, default=10, help="the seconds that a machine takes to start")
    parser.add_argument("--work", type=float, default=1200, help="the seconds that the tasks take together")
    parser.add_argument("--task", type=float, default=1, help="the seconds that each takes")
    parser.add_argument("--bytes", type=int, default=300 << 20, help="the size of the results together")
    print(json.dumps(measure(parser.parse_args())))
