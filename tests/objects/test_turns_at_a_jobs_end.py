"""A job's end lets actors end in turn for all of its 25 s, and does not kill one that is still waiting for its turn."""

import sys
import time

import pytest

import treadle
from support import ON_RAY, eventually
from support.tasks import Keeper

if ON_RAY:
    pytest.skip("treadle_only: Ray kills an actor with its creator or its job", allow_module_level=True)

from support.fleets import connected_fleet

BACKLOG_SECONDS = 18


@treadle.remote(num_cpus=0)
class Producer:
    def __init__(self, writer, path):
        self.writer, self.path = writer, path

    def __ray_shutdown__(self):
        path = self.path
        self.writer.call.remote(lambda _: time.sleep(BACKLOG_SECONDS))
        self.writer.call.remote(lambda _: path.write_text("data"))


def start_writer(path):
    def write(_):
        sys.output = path.open("w")
        sys.output.write("data")

    sys.writer = Keeper.remote()
    treadle.get(sys.writer.call.remote(write))
    return sys.writer


def linger(path):
    path.with_suffix(".lingering").touch()
    while not path.read_text():
        time.sleep(0.05)


def test_a_writer_is_flushed_although_a_sibling_with_its_handle_outstays_the_job(tmp_path):
    """The families are independent, and share a job only because each takes so long."""
    paths = by_driver, by_coordinator, grandchild, backlog = [
        tmp_path / name for name in ("by_driver", "by_coordinator", "grandchild", "backlog")
    ]

    def employ(path):
        if path == grandchild:
            sys.producer = Keeper.remote()
            treadle.get(sys.producer.call.remote(lambda _: bool(start_writer(path))))
        elif path == backlog:
            sys.producer = Producer.remote(Keeper.remote(), path)
            treadle.get(sys.producer.__ray_ready__.remote())
        else:
            sys.producer = Keeper.remote(start_writer(path))
        if path == by_coordinator:
            sys.producer.call.remote(lambda _: linger(path))
        return sys.producer

    with connected_fleet(1):
        coordinators = {path: Keeper.remote() for path in paths}
        for path in paths:
            producer = treadle.get(coordinators[path].call.remote(lambda _, path=path: employ(path)))
            if path in (by_driver, grandchild):
                producer.call.remote(lambda _, path=path: linger(path))
        eventually(lambda: len(list(tmp_path.glob("*.lingering"))) == 3)
        del coordinators, producer
        treadle.shutdown()
        assert [path.name for path in paths if not path.exists() or path.read_text() != "data"] == []
