"""A script seeds NumPy and passes a frozen SciPy distribution to a call, twice. As with the standard executor, the same seed
must give the same sample. The control gives the distribution a generator of its own.
"""

import concurrent.futures
import sys
import traceback

import numpy
import scipy.stats

import treadle
from support.fleets import connected_fleet

CONTROL = "--control" in sys.argv


def draw(distribution):
    return float(distribution.rvs())


def samples(executor):
    found = []
    with executor:
        for _ in range(2):
            numpy.random.seed(0)
            distribution = scipy.stats.norm(5, 1)
            if CONTROL:
                distribution.random_state = 0
            found.append(executor.submit(draw, distribution).result())
    return found


def main():
    expected = samples(concurrent.futures.ProcessPoolExecutor(1))
    with connected_fleet(1):
        found = samples(treadle.Executor())
    return found != expected and f"{found}, where the standard executor gives {expected}"


if __name__ == "__main__":
    try:
        problem = main()
    except Exception:
        traceback.print_exc()
        print("the set-up failed")
        sys.exit(2)
    print(f"BUG: {problem}" if problem else "ok: the seed was obeyed")
    sys.exit(1 if problem else 0)
