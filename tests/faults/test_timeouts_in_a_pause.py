"""A `timeout` holds although what the call has to fetch is out of reach."""

import pytest

import treadle
from support import MIB, ON_RAY

if ON_RAY:
    pytest.skip("treadle_only: Ray has no patience", allow_module_level=True)

from drills.waiters import pinned
from faultkit import Fleet
from treadle.exceptions import GetTimeoutError


@treadle.remote
def raise_large():
    raise KeyError("large", bytes(9 * MIB))


def test_a_large_exception_is_fetched_within_the_timeout():
    with Fleet() as fleet:
        [holder] = fleet.start(1)
        # This node has no room, so the exception's only copy is on the other.
        [home] = fleet.start(1, object_store_memory="8MiB", spill_limit="1MiB")
        with treadle.init(address=home.address):
            ref = pinned(raise_large, holder).remote()
            treadle.wait([ref])
            holder.freeze()
            with pytest.raises(GetTimeoutError):
                treadle.get(ref, timeout=0.1)
            assert "large exception" in treadle.why(ref)
            holder.thaw()
            with pytest.raises(KeyError):
                treadle.get(ref)
