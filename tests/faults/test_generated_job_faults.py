"""Generated schedules of submissions and faults, judged by the record that the commands and their clients leave.

A fault follows a submission after a random few milliseconds, so it can fall between any two steps of the protocols.
"""

import os
import random
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from support import ON_RAY, eventually
from support.command import COMMAND, attempt

pytestmark = pytest.mark.treadle_only("Treadle's own command line")

if not ON_RAY:
    from faultkit import Fleet

SEEDS = range(int(os.environ.get("JOB_FAULT_SEEDS", "2")))
WITHIN_S = 90
SCRIPT = """
trap 'echo "$0 cleared-up $$" >> record; exit 1' TERM
echo "$0 began $$" >> record
until [ -e "$0-go" ]; do sleep 0.05; done
echo "$0 finished $$" >> record
"""


class Schedule:
    def __init__(self, fleet, folder, seed):
        self.fleet, self.folder, self.random = fleet, folder, random.Random(seed)
        self.nodes = [fleet.start(dir=fleet.folder / f"node-{nth}")[0] for nth in range(5)]
        self.retries = {f"job-{nth}": self.random.choice([0, 9]) for nth in range(8)}

    def submit(self, name, node):
        options = ["--address", node.address, f"--id={name}", f"--retries={self.retries[name]}"]
        status = subprocess.run([COMMAND, "submit", *options, "sh", "-c", SCRIPT, name], cwd=self.folder).returncode
        with open(self.folder / "record", "a") as record:
            record.write(f"{name} answered {status}\n")
        return status

    def step(self, clients):
        entered = self.random.sample(range(len(self.nodes)), 2)
        for name in self.random.sample(list(self.retries), 2):
            for nth in entered:
                clients.submit(self.submit, name, self.nodes[nth])
        (self.folder / f"{self.random.choice(list(self.retries))}-go").touch()
        time.sleep(self.random.expovariate(20))
        fault = self.random.choice([self.kill, self.kill, self.drain, self.drain, self.pause])
        self.nodes[entered[0]] = fault(self.nodes[entered[0]], self.nodes[entered[1]])
        eventually(lambda: self.state_of(self.nodes[entered[0]], self.nodes[entered[1]]) == "alive", WITHIN_S)

    def state_of(self, node, observer):
        return next((row["state"] for row in observer.membership() if row["node_id"] == node.node_id), None)

    def kill(self, node, _observer):
        return self.fleet.restart(node)

    def drain(self, node, _observer):
        attempt("drain", "--timeout=0", "--address", node.address, node.address)
        return self.fleet.restart(node)

    def pause(self, node, observer):
        node.freeze()
        try:
            eventually(lambda: self.state_of(node, observer) == "silent", WITHIN_S)
            time.sleep(self.random.uniform(0, 2))
        finally:
            node.thaw()
        return node

    def run(self):
        with ThreadPoolExecutor(64) as clients:
            try:
                for _ in range(6):
                    self.step(clients)
            finally:
                for name in self.retries:
                    (self.folder / f"{name}-go").touch()
            for name in self.retries:
                eventually(lambda name=name: self.submit(name, self.nodes[0]) == 0, WITHIN_S)


def check(events):
    latest, has_finished, has_succeeded = None, False, False
    for what, value in events:
        if what == "began":
            assert not has_succeeded, f"an id ran again after it had succeeded: {events}"
            latest = value
        elif what == "cleared-up":
            assert latest == value or ["began", value] not in events, f"a replaced command got SIGTERM: {events}"
        elif what == "finished":
            has_finished = True
        elif value == "0":
            assert has_finished, f"a job succeeded before its command had finished: {events}"
            has_succeeded = True
    assert has_succeeded


@pytest.mark.timeout(600)
@pytest.mark.parametrize("seed", SEEDS)
def test_every_id_succeeds_and_none_runs_again_or_clears_up_after_its_successor(seed, tmp_path):
    with Fleet() as fleet:
        (schedule := Schedule(fleet, tmp_path, seed)).run()
    lines = [line.split() for line in (tmp_path / "record").read_text().splitlines()]
    for name in schedule.retries:
        check([event for its_name, *event in lines if its_name == name])
