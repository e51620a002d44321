"""A driver's tasks are running on machines of `treadle scale`, when the driver's own machine drops off the network for half a minute,
as a laptop does. The tasks finish meanwhile, and their nodes keep the results for the driver. The scaler sees no task on those nodes, and
drains them.

The driver must get its results when it is back, as it does with no scaler (O13: "Shrinking ends no work, loses no object"; O10: "A silent
driver keeps objects and actors for an hour"). Instead the results go with the nodes. A task with `max_retries=0`, which had run to its end,
fails for good with `NodeDiedError`, and any other task is run a second time. The scaler reports nothing.
With `--control` the driver is cut off in the same way, but the scaler does not shrink.

Cause: `LoadMeter::load` in crates/treadle-core/src/node/load_meter.rs does not count results that their owner has yet to acknowledge, and
`is_delivering_results` in drain.rs beside it does not wait for an owner that has been given up on, although the scaler's drain has no timeout.
"""

import subprocess
import sys
import time
from pathlib import Path

from faultkit import Fleet

DRIVER = """
import pathlib, time, treadle

@treadle.remote
def charge(folder, name):
    (folder / f"{name}.began").touch()
    while not (folder / "go").exists():
        time.sleep(0.05)
    with open(folder / f"{name}.done", "a") as file:
        file.write("x")
    return "a receipt"

treadle.init(patience=300)
for ref in [charge.options(max_retries=0).remote(pathlib.Path.cwd(), "once"), charge.remote(pathlib.Path.cwd(), "plain")]:
    try:
        print(treadle.get(ref))
    except treadle.exceptions.RayError as error:
        print(type(error).__name__)
"""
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


def start_what_was_asked_for():
    for order in fleet.folder.glob("*.start"):
        if order.stem not in machines:
            machines[order.stem] = fleet.start(machine_name=order.stem)[0]
    return True


with Fleet(networked=True) as fleet:
    (first, _), machines, laptop = fleet.start(2, cpus=0), {}, fleet.network.add_host()
    variables = fleet.remote_environment() | {"TREADLE_ADDRESS": first.address}
    with laptop.entered():
        driver = subprocess.Popen(
            [sys.executable, "-c", DRIVER], cwd=fleet.folder, env=variables, stdout=subprocess.PIPE, text=True
        )
    options = ["--min=2", "--max=4", "--cpus=1", "--start=touch $TREADLE_MACHINE_NAME.start", "--stop=true"]
    options += [f"--shrink-after={600 if '--control' in sys.argv else 5}"]
    scaler = subprocess.Popen([TREADLE, "scale", *options], cwd=fleet.folder, env=variables, stdout=sys.stderr)
    require(
        lambda: start_what_was_asked_for() and len(list(fleet.folder.glob("*.began"))) == 2, "the tasks did not start"
    )

    fleet.network.unplug(laptop)
    (fleet.folder / "go").touch()
    require(lambda: len(list(fleet.folder.glob("*.done"))) == 2, "the tasks did not finish")
    comes_true(lambda: not any(node.is_running() for node in machines.values()), 35)
    fleet.network.plug_in(laptop)
    require(lambda: start_what_was_asked_for() and driver.poll() == 0, "the driver did not finish")
    outcomes, runs = driver.stdout.read().splitlines(), len((fleet.folder / "plain.done").read_text())
    scaler.kill()
if outcomes != ["a receipt"] * 2 or runs != 1:
    print(f"BUG: the finished task with max_retries=0 gave {outcomes[0]}, and the other ran to its end {runs} times")
    sys.exit(1)
print("ok: both results arrived, and each task ran once")
