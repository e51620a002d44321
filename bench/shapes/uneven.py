"""Tasks of very uneven length, all of one function, so nothing tells a long one from a short one before it runs.

Each wave hides long tasks, for half of the slots, among short ones. The other slots can finish the short ones in a
moment, so one that starts late has waited behind a long one while a slot was free.
"""

import time

from .trial import Trial

WAVES, SHORT_A_SLOT, LONG_S, LATEST_START_S = 4, 60, 1.5, 0.3
# The lengths of short tasks in alternate waves. Tasks of length 0 are brief enough to be dispatched in batches.
SHORT_S = [0, 0.0005]


def work(index: int, seconds: float) -> tuple[int, float]:
    started = time.time()
    if seconds:
        time.sleep(seconds)
    return index, started


def run(trial: Trial) -> bool:
    ray, correct, latest = trial.ray, True, 0.0
    task = ray.remote(work)
    with trial.timed():
        for wave in range(WAVES):
            lengths = [SHORT_S[wave % 2]] * (SHORT_A_SLOT * trial.slots)
            ray.get([task.remote(*each) for each in enumerate(lengths)])
            lengths += [LONG_S] * (trial.slots // 2)
            trial.rng.shuffle(lengths)
            refs = [task.remote(*each) for each in enumerate(lengths)]
            submitted = time.time()
            indices, starts = zip(*ray.get(refs), strict=True)
            correct &= indices == tuple(range(len(lengths)))
            latest = max(latest, max(starts) - submitted)
    trial.limit("latest_start_s", latest, LATEST_START_S)
    return correct
