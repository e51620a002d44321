# also: --pause
"""A generator deals out the numbers 0 to 99 in a random order, and its worker is killed after the first ten items.

The task is retried, and the reader is given the first ten items of one run and the rest of another, so numbers are
missing and others come twice, with no error. The reader must get each number once, or a typed error. Promise 7 says
that a fault never costs a right answer, promise 1 covers nondeterministic tasks that ran twice, and
journal/rerun-digests.md names this very mixture as what must not happen. With --pause the worker is only stopped for 6 s,
which may cause no error, and with --control it is left alone.
"""

import os
import random
import signal
import sys
import tempfile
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
def shuffled(folder):
    numbers = list(range(100))
    random.SystemRandom().shuffle(numbers)
    for index, number in enumerate(numbers):
        while index == 10 and not os.path.exists(f"{folder}/go"):
            time.sleep(0.02)
        yield number, os.getpid()


threading.Timer(60, finish, (1, "BUG: the reader hung for 60 s")).start()
treadle.init(num_cpus=2, object_store_memory=100 << 20)
with tempfile.TemporaryDirectory() as folder:
    numbers, problem = [], None
    try:
        for ref in shuffled.remote(folder):
            number, pid = treadle.get(ref)
            numbers.append(number)
            if len(numbers) == 10:
                if "--pause" in sys.argv:
                    os.kill(pid, signal.SIGSTOP)
                    threading.Timer(6, os.kill, (pid, signal.SIGCONT)).start()
                elif "--control" not in sys.argv:
                    os.kill(pid, signal.SIGKILL)
                open(f"{folder}/go", "w").close()
    except treadle.exceptions.RayError as error:
        problem = error
treadle.shutdown()
if len(numbers) < 10:
    finish(2, f"set-up failed: {problem!r}")
if problem is not None and "--pause" in sys.argv:
    finish(1, f"BUG: a pause of 6 s caused {type(problem).__name__}")
if problem is not None and len(set(numbers)) == len(numbers):
    finish(0, f"ok: a typed error, {type(problem).__name__}")
if sorted(numbers) != list(range(100)):
    finish(
        1,
        f"BUG: no error, but {100 - len(set(numbers))} numbers are missing and as many came twice (sum {sum(numbers)}, not 4950)",
    )
finish(0, "ok: each number came once")
