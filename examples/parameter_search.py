"""Searches for a model's best parameters, choosing each new trial from the results so far.

A fixed number of trials is always running, so no trial waits for a slow one. Once a result is good enough, the
remaining trials are cancelled.
"""

import math
import random
import time
from typing import NamedTuple

import treadle

AT_ONCE, MOST_TRIALS, GOOD_ENOUGH = 8, 2000, 1e-3


class Trial(NamedTuple):
    loss: float
    rate: float
    decay: float


@treadle.remote
def train(rate: float, decay: float) -> Trial:
    """Stands in for training, which takes a varying time. The best parameters are 0.01 and 0.001."""
    time.sleep(random.uniform(0, 0.02))
    return Trial((math.log10(rate) + 2) ** 2 + (math.log10(decay) + 3) ** 2, rate, decay)


def try_near(best: Trial) -> treadle.ObjectRef[Trial]:
    """Starts a trial near the best parameters so far. The lower their loss, the nearer the new trial is."""
    reach = min(1.0, math.sqrt(best.loss))
    return train.remote(best.rate * 10 ** random.gauss(0, reach), best.decay * 10 ** random.gauss(0, reach))


def main() -> None:
    with treadle.init():
        best, trials = Trial(math.inf, rate=1.0, decay=1.0), 0
        running = {try_near(best) for _ in range(AT_ONCE)}
        results = treadle.as_completed(running)
        for finished in results:
            running.remove(finished)
            best, trials = min(best, treadle.get(finished)), trials + 1
            if best.loss < GOOD_ENOUGH or trials == MOST_TRIALS:
                break
            running.add(following := try_near(best))
            results.add(following)
        for unwanted in running:
            treadle.cancel(unwanted)
    print(f"Best of {trials} trials: rate {best.rate:.2f} and decay {best.decay:.3f}, with loss {best.loss:.1e}.")


if __name__ == "__main__":
    main()
