"""A job's end does not kill an actor that is waiting for its turn to end."""

import sys
import time

import pytest

import treadle
from support import ON_RAY, eventually
from support.tasks import Keeper

if ON_RAY:
    pytest.skip("treadle_only: Ray kills an actor with its creator or its job", allow_module_level=True)

from support.fleets import connected_fleet


def test_a_writer_is_flushed_although_a_sibling_with_its_handle_outstays_the_job(tmp_path):
    path = tmp_path / "output"

    def write(_):
        sys.output = path.open("w")
        sys.output.write("data")

    def linger(_):
        (tmp_path / "lingering").touch()
        while not path.read_text():
            time.sleep(0.05)

    def employ(_):
        sys.writer = Keeper.remote()
        treadle.get(sys.writer.call.remote(write))
        sys.producer = Keeper.remote(sys.writer)
        return sys.producer

    with connected_fleet(1):
        coordinator = Keeper.remote()
        treadle.get(coordinator.call.remote(employ)).call.remote(linger)
        eventually((tmp_path / "lingering").exists)
        del coordinator
        treadle.shutdown()
        assert path.read_text() == "data"
