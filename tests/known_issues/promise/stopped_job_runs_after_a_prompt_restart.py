# shows: sometimes
"""A job is stopped while its driver is paused, and the whole cluster is restarted at once, except for the replicas of
the history. If a node had yet to save the stop, the driver runs a task. With `--control` there is no restart after the stop.
"""

import sys

from faultkit import Fleet
from faultkit.fleet import await_membership
from support import eventually
from support.command import ask, run
from support.processes import driver, paused

PROGRAM = """
    treadle.init({address!r})
    say("up")
    input()
    for _ in range(3):
        try:
            say(treadle.get(treadle.remote(lambda: "ran").remote(), timeout=40))
        except treadle.exceptions.JobStoppedError:
            say("stopped")
        except treadle.exceptions.RayError:
            continue
        break
"""


def restart_all(nodes):
    fleet.kill(*fleet.answering())
    first = fleet.restart(nodes[0], seeds=None)
    await_membership(nodes := [first, *(fleet.restart(node, seeds=first.address) for node in nodes[1:])])
    return nodes


def replicas(words):
    return [node for node in nodes if any(words in file.read_bytes() for file in files_of_history(node))]


def files_of_history(node):
    return (file for file in (node.folder / "job-history").rglob("*") if file.is_file())


with Fleet() as fleet:
    nodes = fleet.start(6)
    environment = fleet.remote_environment() | {"TREADLE_JOB_NAME": "runaway"}
    with driver(PROGRAM.format(address=nodes[0].address), environment) as runaway:
        runaway.hear()
        eventually(lambda: replicas(b"runaway"))
        with paused(runaway.process):
            # The driver's link has gone by the time of the stop, so no word of that waits in its socket.
            nodes = restart_all(nodes)
            eventually(lambda: ask("jobs", "--all", "--address", nodes[0].address)["jobs"])
            run("stop", "runaway", "--address", nodes[0].address)
            eventually(lambda: replicas(b"stopped"))
            if "--control" not in sys.argv:
                fleet.kill(*nodes)
                restart_all([node for node in nodes if node not in replicas(b"stopped")])
        runaway.resume()
        has_run = runaway.hear() == "ran"
print("BUG: the stopped job ran a task" if has_run else "ok: the job stayed stopped")
sys.exit(int(has_run))
