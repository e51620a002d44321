# also: --results
"""No fault at all. A remote driver on a clean link of 10 Mbit/s sends 50 MB of ordinary calls (2,500 of 20 kB) to a pool of 16 actors.
It also has a trainer with a GPU and `max_restarts=1`, and another job waits for that GPU. The driver is never silent, yet the node
kills the trainer, gives its GPU to the other job, and the trainer then answers from fresh state, with no error and no warning.
(The driver's empty bundles are given up too, and all its actors stop running calls meanwhile.)
That breaks A3 (silent reset), A11 (a holder is killed only "once it or its owner has been silent for 15 s") and O9 (slow links cause no
repeat). `--control` sends the same bytes over the same link to one actor.
With `--results` there is no pool: the driver only reads 2,500 results of 20 kB from the trainer, and `RenewLease` waits behind those.

Cause: `GrantLease` travels in order behind the driver's `RunTasks` on the channel to that node. `MOST_BYTES_IN_FLIGHT` in
owner/tasks/state/call_queues.rs allows 2 MiB for EACH actor, so the backlog passes 15 s, and `Leases::take_lapsed` in
node/executor/leases.rs takes an unanswered request for silence, although the owner's messages arrive all the while.
`is_stranded` in evictions.rs then makes the actor expendable.
"""

import os
import subprocess
import sys
import traceback

import treadle
from faultkit import Fleet

CONTROL = "--control" in sys.argv
OK = "the trainer kept its state and its GPU"
OTHER_JOB = """
import sys, treadle
treadle.init(sys.argv[1])
ref = treadle.remote(num_gpus=1)(lambda: 1).remote()
print(flush=True)
treadle.get(ref)
"""


@treadle.remote(num_gpus=1, max_restarts=1)
class Trainer:
    def __init__(self):
        self.steps = 0

    def step(self):
        self.steps += 1
        return self.steps

    def sample(self):
        return os.urandom(20_000)


@treadle.remote(num_cpus=0, resources={"big": 0.01})
class Sink:
    def add(self, row):
        return len(row)


def main():
    with Fleet(networked=True, cpus=2) as fleet:
        [home], _ = fleet.start(1), fleet.start(gpus=1, resources='{"big": 1}')
        os.environ.update(fleet.remote_environment())
        fleet.network.throttle(fleet.outside, 10)
        with treadle.init(home.address):
            trainer = Trainer.remote()
            assert treadle.get([trainer.step.remote() for _ in range(3)], timeout=60) == [1, 2, 3]
            with home.host.entered():
                other = subprocess.Popen([sys.executable, "-c", OTHER_JOB, home.address], stdout=subprocess.PIPE)
            try:
                assert other.stdout.readline()
                if "--results" in sys.argv:
                    refs = [trainer.sample.remote() for _ in range(2500)]
                else:
                    sinks = [Sink.remote() for _ in range(1 if CONTROL else 16)]
                    refs = [sinks[it % len(sinks)].add.remote(os.urandom(20_000)) for it in range(2500)]
                treadle.get(refs, timeout=150)
                step, took_gpu = treadle.get(trainer.step.remote(), timeout=60), other.poll() == 0
            finally:
                other.kill()
            return (
                step != 4
                and f"with no fault, the trainer's fourth step gave {step} (the other job got its GPU: {took_gpu})"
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
