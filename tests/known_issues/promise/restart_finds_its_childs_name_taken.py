"""A task with retries creates a named helper, and its machine is lost. The task must be run again, and end within a minute. With
--actor it is an actor with unlimited restarts. The control gives the helper no name.
"""

import sys
import tempfile
import time
import traceback
from pathlib import Path

import treadle
from support import eventually
from support.fleets import connected_fleet

CONTROL = "--control" in sys.argv


class Helper:
    def value(self):
        return 1


class Parent:
    def __init__(self, runs, name):
        self.helper = treadle.remote(Helper).options(name=name).remote()
        self.value()
        with runs.open("a") as file:
            print(treadle.get_runtime_context().get_node_id(), file=file)

    def value(self):
        return treadle.get(self.helper.value.remote())


def task(runs, name):
    parent = Parent(runs, name)
    time.sleep(600 if len(runs.read_text().split()) == 1 else 0)
    return parent.value()


def main():
    is_task, name = "--actor" not in sys.argv, None if CONTROL else "helper"
    with tempfile.TemporaryDirectory() as folder, connected_fleet(1, cpus=0, networked=True) as fleet:
        nodes, runs = {node.node_id: node for node in fleet.start(2, cpus=2)}, Path(folder, "runs")
        eventually(lambda: len(treadle.nodes()) == 3)
        started = (treadle.remote(task) if is_task else treadle.remote(max_restarts=-1, num_cpus=1)(Parent)).remote(
            runs, name
        )
        eventually(lambda: runs.exists() and runs.read_text())
        node = nodes[runs.read_text().split()[0]]
        time.sleep(1)
        fleet.kill(node)
        time.sleep(22)
        return outcome_of(started if is_task else started.value.remote())


def outcome_of(ref):
    deadline = time.monotonic() + 60
    while time.monotonic() < deadline:
        try:
            assert treadle.get(ref, timeout=60) == 1
            return None
        except (treadle.exceptions.ActorDiedError, treadle.exceptions.ActorAlreadyExistsError) as error:
            return f"one fault ended for good what had restarts or retries left: {str(error)[-110:]!r}"
        except treadle.exceptions.ObjectLostError as error:
            assert not error.is_final
            time.sleep(1)
    return "the new start still waits for the name"


if __name__ == "__main__":
    try:
        problem = main()
    except Exception:
        traceback.print_exc()
        print("the set-up failed")
        sys.exit(2)
    print(f"BUG: {problem}" if problem else "ok: it was started again")
    sys.exit(1 if problem else 0)
