"""Machine A runs one node that listens on its network address, and two more that were added with
`treadle up --join 127.0.0.1:PORT`, which makes them listen on loopback. A job has an actor on each, and then machine B joins.
Nothing is killed, paused or partitioned, so no healthy node may be declared dead, and the actors and their saved results
must survive (promises 5 and 7). Refusing either join with a clear error would be right too.
`--control` adds the two nodes through A's network address instead.
"""

import json
import os
import subprocess
import sys
import tempfile
import time

import treadle
from faultkit import Network

CONTROL = "--control" in sys.argv
COMMON = ["--cpus", "1", "--gpus", "0", "--object-store-memory", "256MiB"]


def cli(host, home, *arguments):
    with host.entered():
        environment = os.environ | {"TREADLE_HOME": home, "XDG_STATE_HOME": home}
        return subprocess.run(["treadle", *arguments], env=environment, capture_output=True, text=True, timeout=60)


def value(n):
    return n.to_bytes(4, "big") * 100_000


def main(folder):
    network = Network()
    a, b = network.add_host(), network.add_host()
    home_a, home_b, key = f"{folder}/a", f"{folder}/b", f"{folder}/key"
    cli(a, home_a, "key", key)
    try:
        first = cli(
            a, home_a, "up", *COMMON, "--key-file", key, "--listen", "0.0.0.0", "--advertise", a.ip, "--port", "7400"
        )
        if first.returncode:
            print("set-up failed:", first.stderr)
            return 2
        through = f"{a.ip if CONTROL else '127.0.0.1'}:7400"
        more = cli(
            a, home_a, "up", *COMMON, "--key-file", key, "--nodes", "2", "--resources", "extra=1", "--join", through
        )
        if more.returncode:
            print("ok: the join through loopback was refused:", more.stderr.strip())
            return 0
        os.environ["TREADLE_HOME"] = home_a
        with a.entered():
            treadle.init(address=f"{a.ip}:7400")

            @treadle.remote(resources={"extra": 1})
            class Maker:
                def make(self, n):
                    return value(n)

            makers = [Maker.remote() for _ in range(2)]
            refs = [makers[n % 2].make.remote(n) for n in range(20)]
            treadle.wait(refs, num_returns=len(refs), timeout=30, fetch_local=False)
            time.sleep(2)

            joined = cli(b, home_b, "up", *COMMON, "--key-file", key, "--join", f"{a.ip}:7400")
            print("B joins:", joined.returncode, joined.stderr.strip())
            time.sleep(10)
            nodes = json.loads(cli(a, home_a, "status", "--json", "--brief", f"--address={a.ip}:7400").stdout)["nodes"]
            print([(node["address"], node["alive"]) for node in nodes])

            lost, dead = [], []
            for n, ref in enumerate(refs):
                try:
                    assert treadle.get(ref, timeout=40) == value(n)
                except treadle.exceptions.ObjectLostError as error:
                    lost.append(error.is_final)
            for maker in makers:
                try:
                    treadle.get(maker.make.remote(0), timeout=40)
                except treadle.exceptions.RayActorError as error:
                    dead.append(str(error))
            treadle.shutdown()
        if lost or dead:
            print(dead[:1])
            print(
                f"BUG: with no fault, {sum(not node['alive'] for node in nodes)} running nodes were declared dead, {len(dead)} of 2 actors died and {len(lost)} of 20 results were lost"
            )
            return 1
        print("ok: every object and actor survived")
        return 0
    finally:
        cli(b, home_b, "down")
        cli(a, home_a, "down")


with tempfile.TemporaryDirectory(dir="/tmp") as folder:
    status = main(folder)
sys.exit(status)
