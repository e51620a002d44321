"""Two subclasses of `AttributeError` that plain pickle carries. `NoSetting` has `self.obj = obj`, with an object that holds
a lock: a pool raises `SerializationError` in its place, and a task that returns it beside good values loses them all. `NoPath`
passes `obj=` to the builtin's constructor: it arrives without it, and `str` raises. In the control there is no lock, and `obj` is
the argument itself.
"""

import pickle
import sys
import threading
import traceback

import treadle
from treadle.util.multiprocessing import Pool

CONTROL = "--control" in sys.argv


class NoSetting(AttributeError):
    def __init__(self, name, obj=None):
        super().__init__(name)
        self.obj = obj


class NoPath(AttributeError):
    def __init__(self, path):
        super().__init__(path, obj=path if CONTROL else path.split("."))

    def __str__(self):
        return "no " + "/".join(self.obj)


class Settings:
    def __init__(self):
        self.lock = None if CONTROL else threading.Lock()

    def read(self, name):
        raise NoSetting(name, self)


def fail(error_of):
    raise error_of()


def caught(call):
    try:
        call()
    except Exception as error:
        return error


def main():
    problems = []
    assert type(pickle.loads(pickle.dumps(caught(lambda: Settings().read("x"))))) is NoSetting
    expected = str(pickle.loads(pickle.dumps(NoPath("a.b"))))
    with treadle.init(num_cpus=2), Pool(1) as pool:
        if not isinstance(error := caught(lambda: pool.apply(lambda: Settings().read("x"))), NoSetting):
            problems.append(f"the pool raised {type(error).__name__} for NoSetting")
        report = treadle.remote(lambda: [1, 2, caught(lambda: Settings().read("x"))])
        if error := caught(lambda: treadle.get(report.remote())):
            problems.append(f"a result that holds NoSetting failed with {type(error).__name__}")
        error = caught(lambda: pool.apply(fail, (lambda: NoPath("a.b"),)))
        if caught(lambda: str(error)) or str(error) != expected:
            problems.append(f"NoPath arrived with obj={error.obj!r}")
    return "; ".join(problems)


if __name__ == "__main__":
    try:
        problem = main()
    except Exception:
        traceback.print_exc()
        print("the set-up failed")
        sys.exit(2)
    print(f"BUG: {problem}" if problem else "ok: the errors arrived as plain pickle carries them")
    sys.exit(1 if problem else 0)
