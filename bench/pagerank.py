"""Short shuffles in a row: PageRank on a graph with a few very popular pages, checked against NumPy.

    python pagerank.py [--parts 250] [--rounds 100] [--nodes 8] [--stepwise]

In each round every part sends every part the rank that flows along its links, and then adds up what it was sent. The
driver submits all rounds at once, or with `--stepwise` reads each round's change first, as a test for convergence
does. Each reducer takes its part's old ranks beside its pieces, or with `--pieces-only` no other object. The floor is
the CPU time of the same functions with no runtime, over the number of cores. The last line printed is the result, as
JSON.
"""

import argparse
import json
import os
import time

import numpy as np
from local import cluster

import treadle

DAMPING = 0.85
LINKS_FROM_A_PAGE = 10


def make_links(seed: int, part: int, parts: int, pages: int) -> tuple[np.ndarray, np.ndarray, np.ndarray]:
    """One part's links, by the part that they lead to: their sources, their targets and where each part's begin."""
    sources = np.repeat(np.arange(pages, dtype=np.int32), LINKS_FROM_A_PAGE)
    targets = (np.random.default_rng([seed, part]).random(len(sources)) ** 3 * parts * pages).astype(np.int32)
    order = np.argsort(targets % parts, kind="stable")
    return sources[order], targets[order] // parts, np.searchsorted(targets[order] % parts, np.arange(parts + 1))


def scatter(links: tuple[np.ndarray, np.ndarray, np.ndarray], ranks: np.ndarray) -> list[np.ndarray]:
    sources, targets, starts = links
    flows = np.column_stack([targets, ranks[sources] / LINKS_FROM_A_PAGE])
    return [flows[start:end] for start, end in zip(starts[:-1].tolist(), starts[1:].tolist(), strict=True)]


def gather(pages: int, old: np.ndarray | float, *pieces: np.ndarray) -> tuple[np.ndarray, float]:
    flows = np.concatenate(pieces)
    new = 1 - DAMPING + DAMPING * np.bincount(flows[:, 0].astype(np.int64), flows[:, 1], pages)
    return new, float(np.abs(new - old).sum())


def on_treadle(args: argparse.Namespace) -> tuple[np.ndarray, dict[str, float]]:
    parts = args.parts
    remote_scatter, remote_gather = treadle.remote(num_returns=parts)(scatter), treadle.remote(num_returns=2)(gather)
    remote_links = treadle.remote(make_links)
    links = [remote_links.remote(args.seed, part, parts, args.pages) for part in range(parts)]
    ranks = [treadle.put(np.ones(args.pages)) for _ in range(parts)]
    treadle.wait(links, num_returns=parts)

    started, cpu_started = time.perf_counter(), time.process_time()
    for _ in range(args.rounds):
        rows = [remote_scatter.remote(*inputs) for inputs in zip(links, ranks, strict=True)]
        olds = [1.0] * parts if args.pieces_only else ranks
        gathered = [remote_gather.remote(args.pages, *inputs) for inputs in zip(olds, *rows, strict=True)]
        ranks = [new for new, _ in gathered]
        if args.stepwise:
            treadle.get([change for _, change in gathered])
    answer = np.column_stack(treadle.get(ranks)).ravel()
    return answer, {"wall_s": time.perf_counter() - started, "driver_cpu_s": time.process_time() - cpu_started}


def on_numpy(args: argparse.Namespace) -> tuple[np.ndarray, float]:
    """The right answer, from the whole graph at once, and the CPU seconds of the job's own functions for one round."""
    links = [make_links(args.seed, part, args.parts, args.pages) for part in range(args.parts)]
    sources = np.concatenate([own * args.parts + part for part, (own, _, _) in enumerate(links)])
    targets = np.concatenate([at * args.parts + np.repeat(np.arange(args.parts), np.diff(s)) for _, at, s in links])
    ranks = np.ones(args.parts * args.pages)
    for _ in range(args.rounds):
        ranks = 1 - DAMPING + DAMPING * np.bincount(targets, ranks[sources] / LINKS_FROM_A_PAGE, len(ranks))

    started, ones = time.process_time(), np.ones(args.pages)
    for column in zip(*[scatter(own, ones) for own in links], strict=True):
        gather(args.pages, ones, *column)
    return ranks, time.process_time() - started


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--parts", type=int, default=250)
    parser.add_argument("--pages", type=int, default=2000, help="in each part")
    parser.add_argument("--rounds", type=int, default=100)
    parser.add_argument("--nodes", type=int, default=0, help="default: the driver starts one for itself")
    parser.add_argument("--stepwise", action="store_true")
    parser.add_argument("--pieces-only", action="store_true")
    parser.add_argument("--seed", type=int, default=int.from_bytes(os.urandom(4)))
    args = parser.parse_args()
    cores = len(os.sched_getaffinity(0))
    with cluster(args.nodes, cpus=max(1, cores // max(1, args.nodes))) as address:
        treadle.init(address)
        answer, figures = on_treadle(args)
        treadle.shutdown()
    expected, round_seconds = on_numpy(args)
    figures["floor_s"] = round_seconds * args.rounds / cores
    figures["times_floor"] = figures["wall_s"] / figures["floor_s"]
    correct = bool(np.allclose(answer, expected, rtol=1e-9))
    print(json.dumps(vars(args) | {name: round(figure, 2) for name, figure in figures.items()} | {"correct": correct}))
    return 0 if correct else 1


if __name__ == "__main__":
    raise SystemExit(main())
