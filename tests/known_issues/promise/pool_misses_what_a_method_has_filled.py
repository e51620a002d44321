"""A pool's initializer loads a global model, which the function then uses by its name. The initializer is that model's
method, or is given the model, or is a builtin method. The control's initializer is a plain function that names the model.
"""

import multiprocessing
import sys
import traceback

from support.fleets import connected_fleet
from treadle.util.multiprocessing import Pool

CONTROL = "--control" in sys.argv


class Model:
    def __init__(self):
        self.weight = 1

    def load(self):
        self.weight = 2


MODEL = Model()
SETTINGS = {}


def load_by_name():
    MODEL.load()


def load_argument(model):
    model.load()


def predict(value):
    return value * MODEL.weight * SETTINGS.get("factor", 1)


def answers(kind):
    starts = {
        "method": (MODEL.load, ()),
        "argument": (load_argument, (MODEL,)),
        "builtin": (SETTINGS.update, ({"factor": 2},)),
    }
    found = {}
    for name, start in ({"name": (load_by_name, ())} if CONTROL else starts).items():
        with kind(2, *start) as pool:
            found[name] = pool.map(predict, [10, 20])
    return found


def main():
    expected = answers(multiprocessing.Pool)
    with connected_fleet(1, cpus=2):
        found = answers(Pool)
    return found != expected and f"{found}, where the standard pool gives {expected}"


if __name__ == "__main__":
    try:
        problem = main()
    except Exception:
        traceback.print_exc()
        print("the set-up failed")
        sys.exit(2)
    print(f"BUG: {problem}" if problem else "ok: the function saw what the initializer loaded")
    sys.exit(1 if problem else 0)
