"""A workload that lists its job's actors and records metrics, while faults keep some nodes from answering."""

from random import Random

import treadle
from check import client
from check.workloads import STOPPING
from treadle.util import metrics, state

_WAIT_S = 60
_LISTINGS = metrics.Counter("listings", "Listings that were checked")


@treadle.remote
class _Listed:
    def node(self) -> str:
        _LISTINGS.inc()
        return treadle.get_runtime_context().get_node_id()


def listed_actor(name: str, _rng: Random) -> None:
    """An actor that is listed is on the node that it names itself."""
    with client.attempting(name):
        actor = _Listed.remote()  # type: ignore[attr-defined]
        node = treadle.get(actor.node.remote(), timeout=_WAIT_S)
        if listed := state.get_actor(actor._actor_id.hex()):
            client.compare("the node of a listed actor", name, node, listed.node_id)
    STOPPING.wait(5)
