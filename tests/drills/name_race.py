"""Jobs race to create, replace and delete one shared name, while voters are killed, paused, cut off and restarted.

`python -m drills.name_race JOBS ROUNDS`, in `tests/`, runs it at any size. It needs network namespaces.
"""

import contextlib
import itertools
import json
import math
import random
import subprocess
import sys
import time
import uuid
from pathlib import Path
from typing import Any

import treadle
from faultkit import Fleet
from faultkit.fleet import Member
from support import eventually
from support.linearizability import Call, is_linearizable
from treadle import _daemon, _registry
from treadle.exceptions import RegistryError

KEY = "race"
NODES = 6
# This is longer than an election takes.
OUTAGE_S = 5


def registry_at(node: Member) -> dict[str, Any] | None:
    status = json.loads(_daemon.run("status", "--json", "--brief", f"--address={node.address}"))
    return status["registry"] and dict(status["registry"])


def voters(fleet: Fleet, count: int) -> list[Member]:
    """Waits until the registry has this many voters, all of which answer. Returns them with the leader first."""
    found: list[Member] = []

    def is_whole() -> bool:
        answering = {node.node_id: node for node in fleet.answering()}
        listed = sorted(
            (registry_at(fleet.answering()[-1]) or {}).get("voters", []), key=lambda it: not it["is_leader"]
        )
        found[:] = [answering[voter["node_id"]] for voter in listed if voter["node_id"] in answering]
        return len(found) == len(listed) == count

    eventually(is_whole, 60)
    return found


def _job(address: str, folder: Path) -> None:
    treadle.init(address=address)
    entry: _registry.Entry | None = None
    with (folder / f"{uuid.uuid4()}.history").open("w", buffering=1) as history:
        while not (folder / "stop").exists():
            version, before = (entry.version, entry.value.decode()) if entry else (_registry.ABSENT, None)
            after = random.choice([before, uuid.uuid4().hex, None if entry else uuid.uuid4().hex])
            began, is_written = time.monotonic(), False
            try:
                if after == before:
                    entry = _registry.get(KEY)
                elif after is None:
                    is_written, entry = _registry.delete(KEY, version)
                else:
                    is_written, entry = _registry.compare_and_set(KEY, version, after.encode())
                after = entry.value.decode() if entry else None
                print(json.dumps([began, time.monotonic(), before if is_written else after, after]), file=history)
            except RegistryError as error:
                if error.is_outcome_unknown:
                    print(json.dumps([began, math.inf, before, after]), file=history)
            time.sleep(random.random() / 50)


def _inject_faults(fleet: Fleet) -> None:
    leader, second, *_ = voters(fleet, 5)
    fleet.kill(leader, second)
    fleet.restart(leader, "none")
    fleet.restart(second, "old")

    leader = voters(fleet, 5)[0]
    leader.freeze()
    time.sleep(OUTAGE_S)
    leader.thaw()

    fleet.cut_off(*voters(fleet, 5)[:2])
    time.sleep(OUTAGE_S)
    fleet.heal()

    voters(fleet, 5)[0].drain()
    fleet.start()


def race(fleet: Fleet, jobs: int, rounds: int) -> list[Call]:
    """Returns the history. Each job runs on a node's own host, so that it is cut off together with that node."""

    def histories() -> list[list[Call]]:
        texts = (path.read_text() for path in fleet.folder.glob("*.history"))
        return [[Call(*json.loads(line)) for line in text.split("\n")[:-1]] for text in texts]

    def await_an_answer_to_each_job() -> None:
        since = time.monotonic()
        eventually(lambda: sum(any(since < call.ended < math.inf for call in it) for it in histories()) == jobs, 90)

    with contextlib.ExitStack() as stack:
        processes = []
        for node in itertools.islice(itertools.cycle(fleet.start(NODES)), jobs):
            command = [sys.executable, "-m", "drills.name_race", "job", node.address, str(fleet.folder)]
            assert node.host
            with node.host.entered():
                processes.append(stack.enter_context(subprocess.Popen(command, cwd=Path(__file__).parents[1])))
            stack.callback(processes[-1].kill)
        await_an_answer_to_each_job()
        for _ in range(rounds):
            _inject_faults(fleet)
            await_an_answer_to_each_job()
        (fleet.folder / "stop").touch()
        assert [process.wait(60) for process in processes] == [0] * jobs
    return list(itertools.chain.from_iterable(histories()))


if __name__ == "__main__":
    if sys.argv[1] == "job":
        _job(sys.argv[2], Path(sys.argv[3]))
    else:
        with Fleet(networked=True) as whole_fleet:
            calls = race(whole_fleet, int(sys.argv[1]), int(sys.argv[2]))
        answered = [call for call in calls if call.ended < math.inf]
        writes, slowest = sum(it.before != it.after for it in answered), max(it.ended - it.began for it in answered)
        print(f"{len(answered)} answers, {writes} writes, {len(calls) - len(answered)} unknown, worst {slowest:.1f} s")
        sys.exit(0 if is_linearizable(calls) else "The history is not linearizable.")
