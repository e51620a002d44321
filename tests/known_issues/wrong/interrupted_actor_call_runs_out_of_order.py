"""The driver calls set(old) and then set(new) on an actor with max_task_retries=1. The first call reads a ref whose
owner is paused for 20 s.

No process dies and no exception is asked to be retried, yet the first call is run again after the second, so both
succeed and the actor is left with the old value. docs/index.md and docs/working.md say that an actor runs each caller's
calls in order, also through a pause, and promise 7 says that a pause never costs a right answer. The actor must end
with the new value, whether or not the first call fails. With --control nothing is paused.
"""

import os
import signal
import sys
import threading
import time

import treadle


def finish(status, line):
    print(line, flush=True)
    os._exit(status)


sys.excepthook = lambda kind, error, trace: (
    sys.__excepthook__(kind, error, trace),
    finish(2, f"set-up failed: {error!r}"),
)


@treadle.remote
def slowly(value):
    time.sleep(2)
    return value


@treadle.remote(num_cpus=0)
class Source:
    def make(self, value):
        return [slowly.remote(value)], os.getpid()


@treadle.remote(num_cpus=0, max_task_retries=1)
class Register:
    def __init__(self):
        self.written = []

    def set(self, boxed):
        [value] = boxed
        self.written.append(treadle.get(value) if isinstance(value, treadle.ObjectRef) else value)

    def history(self):
        return self.written


def get_patiently(ref):
    while True:
        try:
            return treadle.get(ref)
        except treadle.exceptions.ObjectLostError as error:
            if error.is_final or isinstance(error, treadle.exceptions.RayTaskError):
                return error
            time.sleep(0.5)


threading.Timer(90, finish, (1, "BUG: the calls hung for 90 s")).start()
treadle.init(num_cpus=2, object_store_memory=100 << 20)
source, register = Source.remote(), Register.remote()
treadle.get(register.history.remote())
old, owner = treadle.get(source.make.remote("old"))
if "--control" not in sys.argv:
    os.kill(owner, signal.SIGSTOP)
    threading.Timer(20, os.kill, (owner, signal.SIGCONT)).start()
calls = [register.set.remote(old), register.set.remote(["new"])]
outcomes = [get_patiently(call) for call in calls]
written = get_patiently(register.history.remote())
treadle.shutdown()
if written in (["old", "new"], ["new"]):
    finish(0, f"ok: the actor wrote {written}")
finish(1, f"BUG: the calls returned {outcomes}, and the actor wrote {written}")
