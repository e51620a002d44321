"""Checks one side of a partition. Run it in each half, partition at the agreed time, and heal --seconds later.

    python halves.py --start TIME --seconds 60 --address HOST:PORT

Beforehand, every node makes two values: one that can be recomputed, and one that cannot. During the partition, each
value must give its exact bytes or an error. After the heal, every node must run a task again under its old identity,
and every value must be readable.
"""

import os
import time
from concurrent.futures import ThreadPoolExecutor
from hashlib import blake2b
from random import Random

from timetable import parser, record, sleep_until

import treadle
from treadle.exceptions import GetTimeoutError, RayError
from treadle.util.scheduling_strategies import NodeAffinitySchedulingStrategy

# A value of this size stays in the stores, and is not sent inline to its owner.
VALUE_BYTES = 1 << 18
# The partition is certainly in place this long after the agreed time. Figures count from the agreed time.
LEEWAY_S = 3
PATIENCE_S = 55


@treadle.remote(num_cpus=0)
def make(seed: int | None) -> bytes:
    body = os.urandom(VALUE_BYTES) if seed is None else Random(seed).randbytes(VALUE_BYTES)
    return blake2b(body).digest() + body


@treadle.remote(num_cpus=0, max_retries=0)
def whereabouts() -> str:
    return treadle.get_runtime_context().get_node_id()


def on(node: str, task, soft: bool):
    return task.options(scheduling_strategy=NodeAffinitySchedulingStrategy(node, soft))


def outcome(ref, deadline: float) -> str:
    try:
        value = treadle.get(ref, timeout=max(0, deadline - time.time()))
    except GetTimeoutError:
        return "hung"
    except RayError:
        return "error"
    return "exact" if value[:64] == blake2b(value[64:]).digest() else "wrong"


def read_all(refs: list, since: float) -> dict:
    with ThreadPoolExecutor(len(refs)) as pool:
        outcomes = list(pool.map(lambda ref: outcome(ref, since + PATIENCE_S), refs))
    return {name: outcomes.count(name) for name in set(outcomes)} | {"seconds": round(time.time() - since, 1)}


def answers(node: str, ref) -> bool:
    try:
        return treadle.get(ref, timeout=PATIENCE_S) == node
    except RayError:
        return False


def await_all(nodes: list[str], since: float) -> dict:
    while nodes and time.time() < since + PATIENCE_S:
        asked = [(node, on(node, whereabouts, soft=False).remote()) for node in nodes]
        if nodes := [node for node, ref in asked if not answers(node, ref)]:
            time.sleep(0.5)
    return {"missing": len(nodes), "seconds": round(time.time() - since, 1)}


def main() -> None:
    options = parser(__doc__)
    options.add_argument("--address", required=True)
    options.add_argument("--seconds", type=float, default=60)
    args = options.parse_args()
    healed = args.start + args.seconds
    with treadle.init(address=args.address):
        nodes = [node["NodeID"] for node in treadle.nodes() if node["Alive"]]
        refs = [on(node, make, soft=True).remote(seed) for nth, node in enumerate(nodes) for seed in (nth, None)]
        treadle.wait(refs, num_returns=len(refs), fetch_local=False)
        if time.time() > args.start:
            raise TimeoutError("the values were not ready by the agreed time: agree on a later one")
        sleep_until(args.start + LEEWAY_S)
        during = read_all([*refs, *(make.remote(seed) for seed in range(len(nodes)))], args.start)
        seen = sum(node["Alive"] for node in treadle.nodes())
        sleep_until(healed)
        back = await_all(nodes, healed)
        record("halves", nodes=len(nodes), seen_in_cut=seen, in_cut=during, back=back, after=read_all(refs, healed))


if __name__ == "__main__":
    main()
