"""Tasks, actors, generators and placement groups."""

import asyncio
import contextlib
from concurrent.futures import ThreadPoolExecutor
from functools import partial

from .registry import CASES, Case, Runtime, Steps, case, part, sum_below


def same(value):
    return value


def count_up(count, size=0):
    for number in range(count):
        yield number, bytes(size)


class Plain:
    def same(self, value):
        return value

    def count_up(self, count):
        yield from count_up(count)


class Async:
    async def same(self, value):
        return value

    async def count_up(self, count):
        for item in count_up(count):
            yield item


@case(10, 100_000)
def tasks(ray: Runtime, count: int) -> Steps:
    task = ray.remote(same)
    yield
    assert sum(ray.get([task.remote(number) for number in range(count)])) == sum_below(count)


@case(10, 40_000)
def tasks_with_keywords(ray: Runtime, count: int) -> Steps:
    task = ray.remote(lambda row, *, scale: {"total": row["id"] * scale, "tags": set(row["tags"])})
    yield
    results = ray.get([task.remote({"id": number, "tags": ["a", "b"]}, scale=1) for number in range(count)])
    assert sum(result["total"] for result in results) == sum_below(count)


@case(10, 16_000)
def tasks_with_own_options(ray: Runtime, count: int) -> Steps:
    task = ray.remote(same)
    yield
    assert sum(ray.get([task.options(name=f"t{nth}").remote(nth) for nth in range(count)])) == sum_below(count)


@case(10, 4000)
def tasks_of_new_functions(ray: Runtime, count: int) -> Steps:
    yield
    assert sum(ray.get([ray.remote(lambda nth=nth: nth).remote() for nth in range(count)])) == sum_below(count)


@case(10, 4000)
def tasks_that_raise(ray: Runtime, count: int) -> Steps:
    task = ray.remote(lambda number: number // 0)
    yield
    for ref in [task.remote(number) for number in range(count)]:
        with contextlib.suppress(ZeroDivisionError):
            raise AssertionError(ray.get(ref))


@case(8, 8000)
def tasks_from_threads(ray: Runtime, count: int) -> Steps:
    task = ray.remote(same)
    yield
    with ThreadPoolExecutor(8) as threads:
        assert sum(threads.map(lambda number: ray.get(task.remote(number)), range(count))) == sum_below(count)


@case(10, 24_000)
def tasks_awaited(ray: Runtime, count: int) -> Steps:
    task = ray.remote(same)

    async def gather():
        return await asyncio.gather(*[task.remote(number) for number in range(count)])

    yield
    assert sum(asyncio.run(gather())) == sum_below(count)


@case(10, 4000)
def tasks_chained(ray: Runtime, count: int) -> Steps:
    task, last = ray.remote(lambda number: number + 1), 0
    yield
    for _ in range(count):
        last = task.remote(last)
    assert ray.get(last) == count


@case(4, 128)
def tasks_nested(ray: Runtime, leaves: int) -> Steps:
    @ray.remote
    def count(width):
        return 1 if width == 1 else sum(ray.get([count.remote(width // 2), count.remote(width // 2)]))

    yield
    assert ray.get(count.remote(leaves)) == leaves


@case(10, 8000)
def tasks_that_return_refs(ray: Runtime, count: int) -> Steps:
    inner = ray.remote(same)
    outer = ray.remote(lambda number: inner.remote(number))
    yield
    assert sum(ray.get(ray.get([outer.remote(number) for number in range(count)]))) == sum_below(count)


def actor_calls(kind: type, options: dict[str, int], ray: Runtime, count: int) -> Steps:
    actor = ray.remote(kind).options(**options).remote()
    ray.get(actor.same.remote(0))
    yield
    assert sum(ray.get([actor.same.remote(number) for number in range(count)])) == sum_below(count)


CASES["actor_sync"] = Case(partial(actor_calls, Plain, {}), 10, 40_000)
CASES["actor_async"] = Case(partial(actor_calls, Async, {}), 10, 24_000)
CASES["actor_threaded"] = Case(partial(actor_calls, Plain, {"max_concurrency": 8}), 10, 24_000)


@case(1, 64)
def actor_starts(ray: Runtime, count: int) -> Steps:
    kind = ray.remote(num_cpus=0)(Plain)
    yield
    actors = [kind.remote() for _ in range(count)]
    assert sum(ray.get([actor.same.remote(1) for actor in actors])) == count


@case(10, 4000)
def actor_passed_to_tasks(ray: Runtime, count: int) -> Steps:
    actor = ray.remote(Plain).remote()
    task = ray.remote(lambda handle, number: ray.get(handle.same.remote(number)))
    ray.get(actor.same.remote(0))
    yield
    assert sum(ray.get([task.remote(actor, number) for number in range(count)])) == sum_below(count)


@case(10, 2000)
def actor_by_name(ray: Runtime, count: int) -> Steps:
    actor = ray.remote(Plain).options(name=(name := ray.put(0).hex())).remote()
    ray.get(actor.same.remote(0))
    yield
    assert sum(ray.get(ray.get_actor(name).same.remote(1)) for _ in range(count)) == count


def generator(size: int, ray: Runtime, count: int) -> Steps:
    task = ray.remote(count_up)
    yield
    assert sum(ray.get(ref)[0] for ref in task.remote(count, size)) == sum_below(count)


def actor_generator(kind: type, ray: Runtime, count: int) -> Steps:
    actor = ray.remote(kind).remote()
    ray.get(actor.same.remote(0))
    yield
    assert sum(ray.get(ref)[0] for ref in actor.count_up.remote(count)) == sum_below(count)


CASES["generator"] = Case(partial(generator, 0), 10, 24_000)
CASES["generator_of_1_mib"] = Case(partial(generator, 1 << 20), 2, 800)
CASES["generator_of_actor"] = Case(partial(actor_generator, Plain), 10, 24_000)
CASES["generator_async"] = Case(partial(actor_generator, Async), 10, 16_000)


@case(1, 200)
def groups_made_and_removed(ray: Runtime, count: int) -> Steps:
    yield
    for _ in range(count):
        group = ray.util.placement_group([{"CPU": 1}] * 2)
        assert group.wait(30)
        ray.util.remove_placement_group(group)


@case(10, 24_000)
def group_tasks(ray: Runtime, count: int) -> Steps:
    group = ray.util.placement_group([{"CPU": 1}] * 2)
    strategy = part(ray, "util.scheduling_strategies").PlacementGroupSchedulingStrategy(group)
    task = ray.remote(same).options(scheduling_strategy=strategy)
    assert group.wait(30)
    yield
    assert sum(ray.get([task.remote(number) for number in range(count)])) == sum_below(count)
    ray.util.remove_placement_group(group)
