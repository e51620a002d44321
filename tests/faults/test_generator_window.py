"""A generator waits for its node to store its items, so that neither has to hold them all."""

import os
import time

import psutil
import pytest

import treadle
from faultkit import Fleet
from support import MIB, eventually
from support.processes import paused

pytestmark = pytest.mark.treadle_only("pauses one of Treadle's own nodes")

ITEMS, WINDOW = 40, 8


def items(folder):
    (folder / "started").touch()
    while not (folder / "go").exists():
        time.sleep(0.01)
    for number in range(ITEMS):
        (folder / f"item-{number}").touch()
        yield bytes([number]) * MIB


class Source:
    async def items(self, folder):
        for item in items(folder):
            yield item


@pytest.mark.parametrize("is_async", [False, True])
def test_a_generator_runs_only_a_window_ahead_of_its_node(tmp_path, is_async):
    def made():
        return len(list(tmp_path.glob("item-*")))

    with Fleet() as fleet:
        [node] = fleet.start(1)
        with treadle.init(node.address):
            generator = treadle.remote(Source).remote().items if is_async else treadle.remote(items)
            stream = generator.remote(tmp_path)
            eventually((tmp_path / "started").exists)
            with paused(psutil.Process(node.pid)):
                (tmp_path / "go").touch()
                eventually(lambda: made() >= WINDOW)
                time.sleep(0.5)
                assert made() == WINDOW
            assert [treadle.get(ref)[0] for ref in stream] == list(range(ITEMS))


def test_a_generator_runs_only_so_far_ahead_of_its_caller(tmp_path, gate):
    count = 30_000

    @treadle.remote
    def numbers():
        gate.hold()
        for number in range(count):
            if number % 1000 == 0:
                (tmp_path / f"item-{number}").touch()
            yield number

    @treadle.remote(num_cpus=0)
    class Caller:
        def start(self):
            self.stream = numbers.remote()
            return os.getpid()

        def finish(self):
            return treadle.get(list(self.stream))

    with treadle.init(num_cpus=1):
        caller = Caller.remote()
        process = psutil.Process(treadle.get(caller.start.remote()))
        gate.wait_for()
        with paused(process):
            gate.open()
            eventually((tmp_path / "item-8000").exists)
            time.sleep(0.5)
            assert not (tmp_path / "item-12000").exists()
        assert treadle.get(caller.finish.remote()) == list(range(count))


def test_a_generator_that_blocks_its_actors_loop_is_cancelled_while_it_waits(tmp_path):
    class Watched(Source):
        def watched_items(self):
            try:
                yield from items(tmp_path)
            finally:
                (tmp_path / "ended").touch()

    with Fleet() as fleet:
        [node] = fleet.start(1)
        with treadle.init(node.address):
            stream = treadle.remote(Watched).remote().watched_items.remote()
            eventually((tmp_path / "started").exists)
            [backup] = fleet.start(1)
            eventually(lambda: len(treadle.nodes()) == 2)
            backup.freeze()
            (tmp_path / "go").touch()
            eventually((tmp_path / f"item-{WINDOW - 1}").exists)
            treadle.cancel(stream)
            eventually((tmp_path / "ended").exists)
            assert not treadle.wait([stream], timeout=0.2)[0], "it ended only when its items had been stored"
            backup.thaw()
