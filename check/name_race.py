"""Has many jobs race for one name while nodes fail, and judges what they saw. It needs root.

PYTHONPATH=tests python -m check.name_race --jobs 40 --seconds 600
"""

import argparse
import json
import os
import random
import subprocess
import sys
import tempfile
import time
from collections import Counter
from pathlib import Path
from typing import Any
from unittest import mock

from check import recorder
from check.history import History
from check.shared_names import names_are_linearizable, one_detached_instance
from faultkit import Fleet, Host, Member

# A long silence lasts until a successor has answered, and a short one must change nothing.
_SILENCES_S = (6, 18, 45, 45)
CALM_S = 25
_TREADLE = str(Path(sys.executable).with_name("treadle"))
FAULTS = ("cut off", "pause", "kill", "drain", "cut off", "power off")


class Machines(Fleet):
    """Each host has a state folder of its own, or a driver would get round a partition by another node's socket."""

    def variables_on(self, host: Host | None) -> dict[str, str]:
        assert host
        return {"TREADLE_HOME": str(self.folder / str(host.ip)), "TREADLE_KEY_FILE": str(self.key_file)}

    def _launch(self, host: Host | None, options: dict[str, Any]) -> Member:
        with mock.patch.dict(os.environ, self.variables_on(host)):
            return super()._launch(host, options)

    def _stop(self) -> None:
        self.kill(*filter(Member.is_running, self.members))


def _victim(fleet: Fleet, draw: random.Random) -> Member:
    """Picks the actor's node if there is one."""
    command = [_TREADLE, "actors", "--json", "--address", fleet.answering()[0].address]
    listed = json.loads(subprocess.run(command, stdout=subprocess.PIPE, check=False).stdout or '{"actors": []}')
    hosts = [node for node in fleet.answering() if node.node_id in {row["node_id"] for row in listed["actors"]}]
    return draw.choice(hosts or fleet.answering())


def strike(fleet: Fleet, node: Member, fault: str, silence_s: float) -> None:
    assert node.host
    if fault in ("cut off", "pause"):
        fleet.cut_off(node) if fault == "cut off" else node.freeze()
        time.sleep(silence_s)
        fleet.heal()
        node.thaw()
        return
    if fault == "power off":
        fleet.power_off(node.host)
        time.sleep(silence_s)
        fleet.network.plug_in(node.host)
    elif fault == "drain":
        command = [_TREADLE, "drain", node.address, "--timeout=0"]
        subprocess.run([*command, "--address", node.address], capture_output=True, check=False)
        node.kill()
        node.folder.mkdir(parents=True, exist_ok=True)
    fleet.restart(node, "none")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--jobs", type=int, default=40)
    parser.add_argument("--nodes", type=int, default=5)
    parser.add_argument("--seconds", type=float, default=600)
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--kills-per-round", default="0.001", help="with few, actors live long enough to be moved")
    options = parser.parse_args()
    folder, draw = Path(tempfile.mkdtemp(prefix="name-race-")), random.Random(options.seed)
    print(f"Recording in {folder}", flush=True)
    with Machines(networked=True) as fleet:
        os.environ.update(fleet.variables_on(fleet.outside))
        nodes, racers = fleet.start(options.nodes), []
        for number in range(options.jobs):
            node = nodes[number % len(nodes)]
            variables = {recorder.FOLDER_VARIABLE: str(folder), recorder.HOST_VARIABLE: f"racer-{number}"}
            command = [sys.executable, "-m", "check", "race", node.address, str(options.seconds)]
            command.append(f"--kills-per-round={options.kills_per_round}")
            assert node.host
            with node.host.entered():
                racers.append(subprocess.Popen(command, env=os.environ | variables | fleet.variables_on(node.host)))
        try:
            deadline, turn = time.monotonic() + options.seconds - 2 * CALM_S, options.seed
            while time.monotonic() < deadline:
                time.sleep(CALM_S)
                node, fault, silence_s = _victim(fleet, draw), FAULTS[turn % len(FAULTS)], draw.choice(_SILENCES_S)
                print(f"{time.time():.2f}: {fault} {node.address} (any silence lasts {silence_s} s)", flush=True)
                strike(fleet, node, fault, silence_s)
                turn += 1
            findings = [f"a job exited with status {racer.returncode}" for racer in racers if racer.wait(180)]
        finally:
            for racer in racers:
                racer.kill()
    events = [json.loads(line) for file in folder.iterdir() for line in file.read_text().splitlines()]
    for (verb, outcome), count in sorted(
        Counter((it["verb"], it.get("error", it["outcome"])) for it in events).items()
    ):
        times = [
            it["time"] - it["began"] for it in events if (it["verb"], it.get("error", it["outcome"])) == (verb, outcome)
        ]
        print(f"{verb}, {outcome}: {count}, in at most {max(times):.1f} s")
    print(*(f"{len({it[field] for it in events if field in it})} {field}s" for field in ("holder", "instance")))
    history = History([{"event": "cluster", "time": 0, "host": "nemesis", "pid": 0, "nodes": []}, *events])
    findings += [*names_are_linearizable(history), *one_detached_instance(history)]
    sys.exit("\n".join(findings) or None)


if __name__ == "__main__":
    main()
