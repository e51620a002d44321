"""An actor is passed the ref of a task that has failed, sees `wait` report it ready, and is then passed it again.

`wait(timeout=0)` in that same process must report it ready each time. Promise 3 says that a task's exception is a saved
result, and that a ready object never becomes pending again. With `--control` the actor keeps the ref between calls.
"""

import sys
import time

import treadle


@treadle.remote
def fail():
    raise ValueError("expected")


@treadle.remote
class Monitor:
    def is_ready(self, refs, timeout, keeps):
        self.kept = refs if keeps else None
        return bool(treadle.wait(refs, timeout=timeout)[0])


def main():
    keeps = "--control" in sys.argv
    try:
        treadle.init(num_cpus=2, object_store_memory=100 << 20)
        ref, monitor = fail.remote(), Monitor.remote()
        assert treadle.get(monitor.is_ready.remote([ref], 30, keeps), timeout=40)
    except Exception as error:
        print(f"set-up failed: {error!r}")
        return 2
    answers = []
    for _ in range(10):
        time.sleep(0.5)
        answers.append(treadle.get(monitor.is_ready.remote([ref], 0, keeps), timeout=30))
    if not all(answers):
        print(
            f"BUG: after reporting a ref ready, the same process reported it pending in {answers.count(False)} of 10 polls"
        )
        return 1
    print("ok: the ref stayed ready")
    return 0


if __name__ == "__main__":
    sys.exit(main())
