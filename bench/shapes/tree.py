"""A recursive tree of tasks. Each task splits its range unevenly, submits the parts and blocks on their results."""

import random

from .trial import Trial

NUMBERS, LEAF = 1_000_000, 1000


def run(trial: Trial) -> bool:
    ray, seed = trial.ray, trial.seed

    @ray.remote
    def sum_of_squares(start: int, stop: int) -> tuple[int, int]:
        if stop - start <= LEAF:
            return sum(number * number for number in range(start, stop)), 1
        rng = random.Random(f"{seed}/{start}/{stop}")
        cuts = sorted(rng.sample(range(start + 1, stop), rng.choice([1, 1, 2, 7])))
        parts = ray.get([sum_of_squares.remote(*part) for part in zip([start, *cuts], [*cuts, stop], strict=True)])
        return sum(total for total, _ in parts), 1 + sum(tasks for _, tasks in parts)

    with trial.timed():
        total, tasks = ray.get(sum_of_squares.remote(0, NUMBERS))
    trial.note("tasks", tasks)
    return total == (NUMBERS - 1) * NUMBERS * (2 * NUMBERS - 1) // 6
