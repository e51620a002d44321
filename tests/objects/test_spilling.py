"""What happens when stores fill up: spilling, compaction, and running out of room."""

import os
import random
import subprocess

import numpy as np
import psutil
import pytest

import treadle
from support import GIB, KIB, MIB, eventually, metrics
from support.needs import need
from support.processes import has_few_spare_stacks
from support.tasks import echo, on
from treadle.exceptions import ObjectStoreFullError, OutOfDiskError

STORE = 80 * MIB


def start(cluster, nodes, store=STORE):
    started = [cluster.add_node(num_cpus=1, resources={name: 1}, object_store_memory=store) for name in nodes]
    treadle.init(address=cluster.address)
    return started


def noise(seed, size):
    return np.random.default_rng(seed).bytes(size)


@treadle.remote
def make_pieces(seed, count, size):
    return [noise([seed, index], size) for index in range(count)]


def spill_files(home):
    return [path for path in home.rglob("spill/*") if path.is_file()]


@pytest.mark.parametrize("size", [200 * KIB, 10 * MIB], ids=["small", "large"])
def test_three_times_the_stores_can_be_put_and_read_back(cluster, size):
    start(cluster, "ab")
    refs = [treadle.put(noise(seed, size)) for seed in range(3 * STORE // size)]
    assert all(treadle.get(ref) == noise(seed, size) for seed, ref in enumerate(refs))
    check = on("b", treadle.remote(lambda seed, value: value == noise(seed, size)))
    assert all(treadle.get([check.remote(seed, ref) for seed, ref in enumerate(refs)]))


def test_a_shuffle_of_three_times_the_stores_is_right(cluster):
    @treadle.remote
    def check(index, *pieces):
        return list(pieces) == [noise([seed, index], 256 * KIB) for seed in range(len(pieces))]

    start(cluster, "ab")
    rows = [make_pieces.options(num_returns=40).remote(seed, 40, 256 * KIB) for seed in range(48)]
    assert all(treadle.get([check.remote(index, *column) for index, column in enumerate(zip(*rows, strict=True))]))


def test_an_object_larger_than_the_store_still_works(cluster):
    start(cluster, "ab")
    assert treadle.get(on("b", echo).remote(treadle.put(noise(0, 2 * STORE)))) == noise(0, 2 * STORE)


@pytest.mark.timeout(300)
@pytest.mark.disruptive
def test_an_object_of_over_four_gibibytes_crosses_nodes(cluster):
    @treadle.remote
    def make():
        array = np.zeros(4 * GIB + MIB, dtype=np.uint8)  # Untouched pages cost nothing.
        array[:: 64 * MIB] = range(65)
        return array

    start(cluster, "ab", store=5 * GIB)
    array = treadle.get(on("b", make).remote())
    assert len(array) == 4 * GIB + MIB
    assert list(array[:: 64 * MIB]) == list(range(65))


@pytest.mark.treadle_only("reads the nodes' metrics and folders")
class TestFromInside:
    def test_memory_stays_within_the_store_and_spill_files_go_with_their_objects(self, cluster, home):
        start(cluster, "a")
        refs = [treadle.put(noise(seed, 10 * MIB)) for seed in range(24)]
        treadle.wait(refs, num_returns=len(refs))  # A large put returns before it is stored.
        eventually(lambda: metrics.total("treadle_store_memory_bytes") <= STORE)
        assert sum(path.stat().st_size for path in spill_files(home)) >= 240 * MIB - STORE
        del refs
        eventually(lambda: metrics.stored_bytes() == 0 and not spill_files(home))

    def test_a_damaged_spill_file_never_gives_wrong_bytes(self, cluster, home):
        start(cluster, "a")
        refs = [treadle.put(noise(seed, 10 * MIB)) for seed in range(16)]
        treadle.wait(refs, num_returns=len(refs))
        eventually(lambda: metrics.total("treadle_store_memory_bytes") <= STORE)
        with min(spill_files(home), key=os.path.getmtime).open("r+b") as file:
            file.seek(5 * MIB)
            file.write(b"damage")
        lost = 0
        for seed, ref in enumerate(refs):
            try:
                assert treadle.get(ref) == noise(seed, 10 * MIB)
            except treadle.exceptions.ObjectLostError:
                lost += 1
        assert lost == 1

    def test_a_spill_file_with_another_objects_bytes_is_not_believed(self, cluster, home):
        start(cluster, "a")
        refs = [treadle.put(noise(seed, 10 * MIB)) for seed in range(16)]
        treadle.wait(refs, num_returns=len(refs))
        eventually(lambda: metrics.total("treadle_store_memory_bytes") <= STORE)
        overwritten, other, *_ = sorted(spill_files(home), key=os.path.getmtime)
        overwritten.write_bytes(other.read_bytes())
        lost = 0
        for seed, ref in enumerate(refs):
            try:
                is_right = treadle.get(ref) == noise(seed, 10 * MIB)
                assert is_right, f"object {seed} was read as another"
            except treadle.exceptions.ObjectLostError:
                lost += 1
        assert lost == 1

    @pytest.mark.parametrize("store", [GIB, 16 * MIB], ids=["in memory", "spilled"])
    def test_keeping_one_piece_in_a_hundred_does_not_keep_the_rest(self, cluster, store):
        start(cluster, "abc", store)
        rows = [make_pieces.options(num_returns=500).remote(seed, 500, 8 * KIB) for seed in range(20)]
        treadle.wait([row[0] for row in rows], num_returns=20, fetch_local=False)
        chosen = random.Random(0).sample([(seed, index) for seed in range(20) for index in range(500)], 100)
        kept = [rows[seed][index] for seed, index in chosen]
        del rows
        copies = 2
        eventually(lambda: metrics.stored_bytes() <= 1.5 * copies * len(kept) * 8 * KIB)
        assert treadle.get(kept) == [noise(piece, 8 * KIB) for piece in chosen]

    def test_a_view_outlives_the_node_that_served_it(self, cluster):
        start(cluster, "a")
        view = treadle.get(treadle.put(np.arange(MIB)))
        treadle.shutdown()
        cluster.shutdown()
        np.testing.assert_array_equal(view, np.arange(MIB))


@pytest.fixture
def small_disk(home, tmp_path):
    need(disk=True)
    subprocess.run(["mkfs.ext4", "-q", "-m", "0", "-O", "^has_journal", tmp_path / "image", "48m"], check=True)
    subprocess.run(["mount", "-o", "loop", tmp_path / "image", home], check=True)
    (home / "lost+found").rmdir()
    yield
    subprocess.run(["umount", "--lazy", home], check=True)


@pytest.mark.treadle_only("mounts a small disk on the nodes' folder")
@pytest.mark.parametrize(
    "save",
    [lambda seed: treadle.put(noise(seed, 8 * MIB)), lambda seed: treadle.remote(noise).remote(seed, 8 * MIB)],
    ids=["put", "result"],
)
def test_a_full_store_and_disk_refuse_new_objects_lose_none_and_recover(small_disk, cluster, save):
    def fill():
        for seed in range(100):
            ref = save(seed)
            treadle.get(ref)
            saved.append(ref)

    start(cluster, "a")
    saved = []
    with pytest.raises((ObjectStoreFullError, OutOfDiskError)):
        fill()
    assert len(saved) >= STORE // (8 * MIB)
    assert all(treadle.get(ref) == noise(seed, 8 * MIB) for seed, ref in enumerate(saved))
    saved.clear()
    eventually(lambda: metrics.stored_bytes() == 0)
    assert treadle.get(save(0)) == noise(0, 8 * MIB)


@pytest.mark.treadle_only("reads the node's metrics and mappings")
def test_freeing_many_large_values_at_once_leaves_no_stacks_behind(cluster):
    [started] = start(cluster, "a", store=2 * GIB)
    refs = [treadle.put(bytes(24 * MIB)) for _ in range(40)]
    treadle.wait(refs, num_returns=len(refs))
    refs.clear()
    eventually(lambda: metrics.stored_bytes() == 0)
    node = psutil.Process(started.pid)
    eventually(lambda: node.num_threads() <= 8)
    eventually(lambda: has_few_spare_stacks(node))
