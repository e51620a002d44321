"""Counts the placement groups that are created, awaited and removed in a second, on Treadle or on Ray.

python bench/groups.py --engine treadle --nodes 4
"""

import argparse
import time

SECONDS = 2


def rate(step):
    step()
    count, began = 0, time.perf_counter()
    while (took := time.perf_counter() - began) < SECONDS:
        count += step()
    return count / took


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--engine", choices=["treadle", "ray"], default="treadle")
    parser.add_argument("--nodes", type=int, default=1)
    arguments = parser.parse_args()
    if arguments.engine == "treadle":
        import treadle

        treadle.install_as_ray()
    import ray
    from ray.cluster_utils import Cluster

    cluster = Cluster()
    for number in range(arguments.nodes):
        on_ray = {"node_ip_address": "127.0.0.1"} | ({} if number else {"include_dashboard": False})
        cluster.add_node(
            num_cpus=1,
            resources={"seat": 100},
            object_store_memory=100 << 20,
            **(on_ray if arguments.engine == "ray" else {}),
        )
    cluster.wait_for_nodes()
    ray.init(cluster.address)
    node_id = ray.remote(num_cpus=0, resources={"seat": 1})(lambda: ray.get_runtime_context().get_node_id())

    def cycle(count, runs_tasks=False):
        groups = [ray.util.placement_group([{"seat": 1}] * arguments.nodes, "STRICT_SPREAD") for _ in range(count)]
        for group in groups:
            assert group.wait(30)
            if runs_tasks:
                strategy = ray.util.scheduling_strategies.PlacementGroupSchedulingStrategy
                tasks = [node_id.options(scheduling_strategy=strategy(group, it)) for it in range(arguments.nodes)]
                assert len(set(ray.get([task.remote() for task in tasks]))) == arguments.nodes
        for group in groups:
            ray.util.remove_placement_group(group)
        return count

    for name, *how in (("one at a time", 1), ("100 at a time", 100), ("with a task in each bundle", 1, True)):
        print(f"{name}: {rate(lambda how=how: cycle(*how)):.0f} groups/s")
    ray.shutdown()
    cluster.shutdown()


if __name__ == "__main__":
    main()
