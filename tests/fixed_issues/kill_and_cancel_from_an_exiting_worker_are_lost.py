"""A task with `max_calls=1`, which is the default for a task with a GPU, calls `kill` on an actor and `cancel` on a task, and returns. The
owner of both is behind a partition of 20 s. Both calls return normally and the task succeeds, but neither ever takes effect: long after
the partition the killed actor still serves calls, and the cancelled task still runs. The same happens if connections are reset for only 7 s.
That breaks C18 ("`cancel` ends a task") and C6 ("No notification is lost"). `--control` keeps the worker, and both then take effect when
the partition ends.

Cause: `Worker::exit_if_ready` in owner/worker/mod.rs lets the process exit while its `KillActor` and `Cancel` messages are unacknowledged.
Only the sender would send them again. `Actors::request_kill` and `Tasks::cancel` ask for no receipt, as `LastCalls::tell_driver` does.
"""

import sys
import time
import traceback

import treadle
from faultkit import Fleet

CONTROL = "--control" in sys.argv
OK = "the actor was killed and the task was cancelled"


def appears(path, seconds):
    deadline = time.monotonic() + seconds
    while not path.exists() and time.monotonic() < deadline:
        time.sleep(0.02)
    return path.exists()


@treadle.remote(resources={"far": 1})
def endless():
    time.sleep(1000)


@treadle.remote(resources={"far": 1}, num_cpus=0)
class Server:
    def ping(self):
        return "alive"


@treadle.remote(resources={"far": 1}, num_cpus=0)
class Manager:
    def start(self):
        return Server.remote(), endless.remote()


@treadle.remote(resources={"near": 1}, max_calls=0 if CONTROL else 1)
def stop(server, tasks, folder):
    (folder / "started").touch()
    assert appears(folder / "go", 60)
    treadle.kill(server)
    treadle.cancel(tasks[0])


def outcome(ref):
    try:
        return treadle.get(ref, timeout=30)
    except treadle.exceptions.GetTimeoutError:
        return "running"
    except (treadle.exceptions.TaskCancelledError, treadle.exceptions.ActorDiedError):
        return "ended"


def main():
    with Fleet(cpus=2, networked=True) as fleet:
        [home], [far], _ = fleet.start(resources='{"near": 4}'), fleet.start(resources='{"far": 4}'), fleet.start()
        with home.host.entered(), treadle.init(home.address, patience=120):
            manager = Manager.remote()
            server, task = treadle.get(manager.start.remote(), timeout=60)
            assert outcome(server.ping.remote()) == "alive"
            stopping = stop.remote(server, [task], fleet.folder)
            assert appears(fleet.folder / "started", 60)
            time.sleep(2)  # The worker registers its refs meanwhile.
            fleet.cut_off(far)
            (fleet.folder / "go").touch()
            time.sleep(20)
            fleet.heal()
            assert outcome(stopping) is None
            found = outcome(task), outcome(server.ping.remote())
            return (
                None
                if found == ("ended", "ended")
                else f"30 s after the partition the task is {found[0]}, and the actor {found[1]}"
            )


if __name__ == "__main__":
    try:
        problem = main()
    except Exception:
        traceback.print_exc()
        print("the set-up failed")
        sys.exit(2)
    print(f"BUG: {problem}" if problem else f"ok: {OK}")
    sys.exit(1 if problem else 0)
