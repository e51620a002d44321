# also: --lossy
"""A driver on another machine, with a link of 8 Mbit/s that loses nothing, gets a 50 MB value in one thread. Another
thread waits for a pending ref whose owner is then killed.

The second thread must have its error within 30 s (promise 4, which holds under load). It hears nothing until the whole
value has crossed the link, because the news queues behind it. With --lossy the link is fast but loses 45% of its
packets, which is the commonest failure of the simulator's storms. With --control no large value is fetched.
"""

import os
import signal
import sys
import threading
import time

import treadle
from faultkit import Fleet


def finish(status, line):
    print(line, flush=True)
    os._exit(status)


sys.excepthook = lambda kind, error, trace: (
    sys.__excepthook__(kind, error, trace),
    finish(2, f"set-up failed: {error!r}"),
)


@treadle.remote
def make():
    return os.urandom(50_000_000)


@treadle.remote(num_cpus=0)
def endless():
    time.sleep(600)


@treadle.remote(num_cpus=0)
class Owner:
    def start(self):
        return [endless.remote()], os.getpid()


def fetch(ref):
    try:
        treadle.get(ref)
    except treadle.exceptions.RayError:
        pass


def main():
    with Fleet(networked=True, object_store_memory="200MiB") as fleet:
        nodes = fleet.start(2)
        os.environ.update(fleet.remote_environment())
        treadle.init(address=nodes[0].address)
        large, owner = make.remote(), Owner.remote()
        treadle.wait([large])
        [pending], pid = treadle.get(owner.start.remote())
        if "--lossy" in sys.argv:
            fleet.network.drop_at_random(fleet.outside, 45)
        else:
            fleet.network.throttle(fleet.outside, 8)
        if "--control" not in sys.argv:
            threading.Thread(target=fetch, args=(large,), daemon=True).start()
        time.sleep(2)
        os.kill(pid, signal.SIGKILL)
        killed = time.monotonic()
        try:
            treadle.get(pending, timeout=70)
        except treadle.exceptions.GetTimeoutError:
            return 1, "BUG: the waiter had no answer 70 s after the owner was killed"
        except treadle.exceptions.ObjectLostError:
            took = time.monotonic() - killed
            return (
                (1, f"BUG: the waiter was told after {took:.0f} s")
                if took > 30
                else (0, f"ok: told after {took:.0f} s")
            )
        return 2, "set-up failed: the endless task ended"


threading.Timer(115, finish, (1, "BUG: hung for 115 s")).start()
finish(*main())
