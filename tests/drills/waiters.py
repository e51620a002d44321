"""Waits for an object in every possible way, and checks the error that each waiter gets when the object is lost."""

import time
from collections.abc import Callable
from concurrent.futures import Future, ThreadPoolExecutor
from typing import Any

import treadle
from faultkit import Member
from support.tasks import Keeper, echo
from treadle.exceptions import ObjectLostError
from treadle.util.scheduling_strategies import NodeAffinitySchedulingStrategy

# What a fault may cost a task that is not idempotent, beyond what it costs one that is: 15 s of silence, and not 2 s.
WAIT_TO_GIVE_UP_S = 13
PROMISE_S = 30


def pinned(remote: Any, node: Member, **options: Any) -> Any:
    """Ties a remote function or class to `node`. It asks for no CPU, so that it never waits for a slot."""
    strategy = NodeAffinitySchedulingStrategy(node.node_id, soft=False)
    return remote.options(scheduling_strategy=strategy, num_cpus=0, **options)


@treadle.remote
def get_first(refs: list[Any]) -> Any:
    return treadle.get(refs[0])


def timed(call: Callable[[], object]) -> tuple[object, float]:
    """Returns what `call` returned or raised, and the time at which it did."""
    try:
        return call(), time.monotonic()
    except Exception as error:
        return error, time.monotonic()


class Waiters:
    """One waiter of each kind for `ref`. Their tasks run on `node`, and `never` must be a ref that stays pending."""

    def __init__(self, ref: Any, never: Any, node: Member) -> None:
        self._ref = ref
        self._actor = pinned(Keeper, node).remote()
        task = pinned(echo, node).remote(ref)
        outcomes = {
            "get": ref,
            "a task": task,
            "that task's dependent": pinned(echo, node).remote(task),
            "an actor call": self._actor.add.remote(ref),
            "a get in a task": pinned(get_first, node).remote([ref]),
        }
        patience = 2 * PROMISE_S
        pool = ThreadPoolExecutor(len(outcomes) + 1)
        self._answers: dict[str, Future[tuple[object, float]]] = {
            kind: pool.submit(timed, lambda outcome=outcome: treadle.get(outcome, timeout=patience))
            for kind, outcome in outcomes.items()
        }
        self._answers["wait"] = pool.submit(timed, lambda: treadle.wait([ref, never], num_returns=2, timeout=patience))
        pool.shutdown(wait=False)

    def assert_told(self, fault_at: float) -> float:
        """Checks that each waiter's error came in time and names the ref. Returns the seconds until the last came."""
        told_s = {}
        for kind, answer in self._answers.items():
            error, at = answer.result()
            assert isinstance(error, ObjectLostError), f"{kind} got {error!r:.200}"
            assert error.object_ref_hex == self._ref.hex(), f"{kind} was told of another object: {error}"
            assert self._ref.hex() in str(error), f"{kind} was not told which object: {error}"
            told_s[kind] = round(at - fault_at, 2)
        assert max(told_s.values()) <= PROMISE_S, told_s
        return max(told_s.values())
