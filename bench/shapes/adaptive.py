"""A graph that the driver grows from each result: a search in which a node says how many children it has.

A child reads its parent's state, which the driver never fetches. The driver waits for one result at a time.
"""

import random
from zlib import crc32

from .trial import Trial

ROOTS, DEPTH = 100, 9


def expand(state: bytes, branch: int, depth: int) -> tuple[tuple[int, int], bytes]:
    rng = random.Random(crc32(state, branch))
    children = rng.choices([0, 1, 2, 12], [35, 35, 24, 6])[0] if depth < DEPTH else 0
    return (children, rng.getrandbits(32)), rng.randbytes(8 + int(rng.lognormvariate(7, 1.7)))


def search_here(state: bytes, branch: int, depth: int) -> list[int]:
    (children, score), state = expand(state, branch, depth)
    return [score, *(score for child in range(children) for score in search_here(state, child, depth + 1))]


def run(trial: Trial) -> bool:
    ray, start = trial.ray, trial.rng.randbytes(64)
    task = ray.remote(num_returns=2)(expand)
    open_nodes, pending, scores = {}, [], []

    def submit(state: object, branches: int, depth: int) -> None:
        for branch in range(branches):
            verdict, next_state = task.remote(state, branch, depth)
            open_nodes[verdict] = next_state, depth
            pending.append(verdict)

    with trial.timed():
        submit(start, ROOTS, 0)
        while pending:
            [done], pending = ray.wait(pending)
            (children, score), (state, depth) = ray.get(done), open_nodes.pop(done)
            scores.append(score)
            submit(state, children, depth + 1)
    trial.note("tasks", len(scores))
    return sorted(scores) == sorted(score for root in range(ROOTS) for score in search_here(start, root, 0))
