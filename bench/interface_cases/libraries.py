"""The pools, the queue, joblib, Dask and Modin."""

import numpy as np

from .calls import Plain
from .registry import Runtime, Steps, case, part, sum_below


def pool_of(ray: Runtime):
    pool = part(ray, "util.multiprocessing").Pool(2)
    pool.map(abs, range(8))
    return pool


@case(10, 400_000)
def pool_map(ray: Runtime, count: int) -> Steps:
    with pool_of(ray) as pool:
        yield
        assert sum(pool.map(abs, range(count))) == sum_below(count)


@case(10, 8000)
def pool_imap(ray: Runtime, count: int) -> Steps:
    with pool_of(ray) as pool:
        yield
        assert sum(pool.imap_unordered(abs, iter(range(count)))) == sum_below(count)


@case(10, 4000)
def pool_apply(ray: Runtime, count: int) -> Steps:
    with pool_of(ray) as pool:
        yield
        results = [pool.apply_async(abs, (number,)) for number in range(count)]
        assert sum(result.get() for result in results) == sum_below(count)


@case(10, 16_000)
def executor(ray: Runtime, count: int) -> Steps:
    with ray.Executor() as pool:
        yield
        assert sum(pool.map(abs, range(count))) == sum_below(count)


@case(10, 8000)
def actor_pool(ray: Runtime, count: int) -> Steps:
    actors = [ray.remote(Plain).remote() for _ in range(4)]
    ray.get([actor.same.remote(0) for actor in actors])
    yield
    results = ray.util.ActorPool(actors).map_unordered(lambda actor, nth: actor.same.remote(nth), range(count))
    assert sum(results) == sum_below(count)


@case(10, 2400)
def queue_in_driver(ray: Runtime, count: int) -> Steps:
    queue = part(ray, "util.queue").Queue()
    assert queue.empty()
    yield
    for number in range(count):
        queue.put(number)
    assert sum(queue.get() for _ in range(count)) == sum_below(count)


@case(10, 2400)
def queue_between_tasks(ray: Runtime, count: int) -> Steps:
    queue = part(ray, "util.queue").Queue(100)
    assert queue.empty()
    yield
    writer = ray.remote(lambda queue: [queue.put(number) for number in range(count)]).remote(queue)
    reader = ray.remote(lambda queue: sum(queue.get() for _ in range(count))).remote(queue)
    assert ray.get([writer, reader])[1] == sum_below(count)


@case(10, 40_000)
def joblib_calls(ray: Runtime, count: int) -> Steps:
    import joblib

    part(ray, "util.joblib").register_ray()
    yield
    with joblib.parallel_config("ray"):
        assert sum(joblib.Parallel(-1)(joblib.delayed(abs)(number) for number in range(count))) == sum_below(count)


def use_dask(ray: Runtime) -> None:
    getattr(part(ray, "util.dask"), f"enable_dask_on_{ray.__name__}")()


@case(10, 4000)
def dask_delayed(ray: Runtime, count: int) -> Steps:
    from dask import delayed

    use_dask(ray)
    total = delayed(sum)([delayed(abs)(number) for number in range(count)])
    yield
    assert total.compute() == sum_below(count)


@case(2, 128)
def dask_array(ray: Runtime, count: int) -> Steps:
    import dask.array

    use_dask(ray)
    ones = dask.array.ones((count * 100, 2000), chunks=(100, 500))
    yield
    assert (ones.cumsum(axis=1).rechunk((-1, 50)).max(axis=0)).sum().compute() == sum_below(2001)


def sales(rows: int) -> dict[str, np.ndarray]:
    return {"customer": np.random.default_rng(rows).zipf(1.3, rows) % 50_000, "cents": np.ones(rows, np.int64)}


@case(1000, 4_000_000)
def dask_frame(ray: Runtime, rows: int) -> Steps:
    import dask.dataframe

    use_dask(ray)
    frame = dask.dataframe.from_dict(sales(rows), npartitions=2 + rows // 60_000)
    yield
    assert frame.shuffle("customer").map_partitions(lambda part: part.cents.cumsum().tail(1)).sum().compute() == rows


@case(1000, 4_000_000)
def modin_frame(_ray: Runtime, rows: int) -> Steps:
    import modin.pandas

    data = sales(rows)
    yield
    assert modin.pandas.DataFrame(data).sort_values("customer").groupby("customer").sum().cents.sum() == rows
