"""`treadle scale` asks for four machines. Just then the node at its `--address` is cut off from the other nodes, although the scaler
itself still reaches every node. The four machines join through the second address that they were given, and run a job's tasks. The
partition lasts longer than `--start-timeout`, and then heals. No node crashes.

A partition must lose nothing (C8: "cutting off ... a node loses nothing saved"; O13: "loses no object"), and docs/scaling.md stops a
machine only if "it has not joined". Instead the scaler stops all four working machines at once, with no drain, "because it has not joined
within --start-timeout". Saved results that had both copies on them are lost for good. With `--control` there is no partition.

Cause: `Survey::membership` in crates/treadle-node/src/cli/scale/survey.rs takes the membership of the first contact that answers, even
one that lists all the others as silent, and `Survey::look` then asks no other node. `Planner::review_machines` in planner.rs takes a
machine that this one node has not heard of for one that never joined.
"""

import subprocess
import sys
import time
from pathlib import Path

import treadle
from faultkit import Fleet
from treadle.exceptions import ObjectLostError

TREADLE = Path(sys.executable).with_name("treadle")


def comes_true(condition, seconds):
    deadline = time.monotonic() + seconds
    while not (outcome := condition()) and time.monotonic() < deadline:
        time.sleep(0.05)
    return outcome


def require(condition, what, seconds=60):
    if not comes_true(condition, seconds):
        print(f"set-up failed: {what}")
        sys.exit(2)


@treadle.remote(max_retries=0, scheduling_strategy="SPREAD")
def measure(number):
    time.sleep(0.05)
    return bytes([number]) * 200_000


def is_lost(ref):
    for _ in range(5):
        try:
            treadle.get(ref)
            return False
        except ObjectLostError as error:
            if error.is_final:
                break
    return True


with Fleet(networked=True) as fleet:
    contact, seed, _ = sorted(fleet.start(3, cpus=0), key=lambda node: node.node_id)
    hosts, cloud = [fleet.network.add_host() for _ in range(4)], fleet.folder / "cloud"
    cloud.mkdir()
    with seed.host.entered():
        treadle.init(seed.address)
    options = [
        "--min=7",
        "--max=7",
        "--cpus=1",
        "--start-timeout=40",
        f"--address={contact.address}",
        f"--key-file={fleet.key_file}",
    ]
    options += ["--start=touch $TREADLE_MACHINE_NAME.start", "--stop=touch $TREADLE_MACHINE_NAME.stop"]
    scaler = subprocess.Popen([TREADLE, "scale", *options], cwd=cloud, stdout=sys.stderr)
    require(lambda: len(list(cloud.glob("*.start"))) == 4, "the scaler did not ask for four machines")
    if "--control" not in sys.argv:
        fleet.network.cut([contact.host], set(fleet.network.hosts) - {contact.host, fleet.outside})
    machines = {
        order.stem: fleet.start_on(host, machine_name=order.stem, seeds=seed.address)
        for order, host in zip(cloud.glob("*.start"), hosts)
    }
    refs = [measure.remote(number) for number in range(60)]
    require(
        lambda: not treadle.wait(refs, num_returns=60, timeout=1, fetch_local=False)[1],
        "the results were not saved",
        30,
    )

    comes_true(lambda: len(list(cloud.glob("*.stop"))) == 4, 55)
    stopped = [machines[order.stem] for order in cloud.glob("*.stop") if order.stem in machines]
    fleet.kill(*stopped)
    fleet.heal()
    scaler.kill()
    lost = sum(map(is_lost, refs))
    treadle.shutdown()
if stopped:
    print(
        f"BUG: the scaler stopped {len(stopped)} working machines for not having joined, and {lost} of 60 saved results are lost for good"
    )
    sys.exit(1)
print(f"ok: no working machine was stopped, and {60 - lost} of 60 results are readable")
