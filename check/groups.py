"""A workload whose placement groups compete with other jobs' for the same hosts."""

import time
from random import Random

import treadle
from check import client, recorder
from check.clock import now
from check.history import BOUND_S
from check.workloads import STOPPING
from treadle.util import (
    get_current_placement_group,
    get_placement_group,
    placement_group,
    placement_group_table,
    remove_placement_group,
)

# A host has one unit of its resource, so it has room for one such bundle, and for the tasks that others pin to it.
_SHARE = 0.51
_HOLD_S = 0.2


def gang(name: str, rng: Random) -> None:
    """A group has all its bundles or none, and each task runs in its own bundle."""
    known = list(client.cpus_by_host())
    hosts = rng.sample(known, min(2, len(known)))
    group = placement_group([{f"host:{host}": _SHARE} for host in hosts], "STRICT_SPREAD", name=name)
    try:
        client.compare("the group that has a name", name, group.id.hex(), get_placement_group(name).id.hex())
        with client.attempting(name):
            ranks = [
                _where.options(placement_group=group, placement_group_bundle_index=index, resources=bundle).remote()
                for index, bundle in enumerate(group.bundle_specs)
            ]
            expected = [[host, group.id.hex()] for host in hosts]
            client.compare("the hosts and the group of a gang", name, expected, treadle.get(ranks, timeout=BOUND_S))
        entry = placement_group_table(group)
        placed = sum(map(bool, entry["bundles_to_node_id"].values()))
        expected_count = {"PENDING": 0, "CREATED": len(hosts), "RESCHEDULING": min(placed, len(hosts) - 1)}
        client.compare("how many bundles a group has", name, expected_count.get(entry["state"]), placed)
    finally:
        remove_placement_group(group)
    STOPPING.wait(1)


@treadle.remote(num_cpus=0)
def _where() -> list[str | None]:
    group, start = get_current_placement_group(), now()
    time.sleep(_HOLD_S)
    recorder.note("held", start=start, node=treadle.get_runtime_context().get_node_id())
    return [recorder.host(), group.id.hex() if group else None]
