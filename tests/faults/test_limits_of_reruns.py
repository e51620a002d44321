"""A deterministic result is still there when its copies are gone, even where its rerun is hardest to provide for."""

import contextlib
import hashlib
import os
import random

import pytest

import treadle
from support import KIB, MIB, ON_RAY, eventually
from support.needs import need
from support.processes import is_gone
from support.tasks import Keeper
from treadle._serialization.pickling import pickle_parts
from treadle.exceptions import ObjectLostError, OutOfDiskError

if ON_RAY:
    pytest.skip("treadle_only: the faults are those of Treadle's own nodes", allow_module_level=True)

from faultkit import Fleet

AT_WORK = {"resources": {"work": 1}, "copies": 1}


def get_eventually(ref):
    def get():
        try:
            return treadle.get(ref, timeout=60)
        except ObjectLostError as error:
            if error.is_final:
                raise

    return eventually(get, within_s=60)


@pytest.mark.parametrize("has_ref", [False, True])
def test_a_result_whose_lineage_gave_way_on_full_disks(has_ref):
    need(disk=True)
    with Fleet(object_store_memory="8MiB") as fleet:
        disks = [fleet.add_disk(100 * MIB) for _ in range(2)]
        [home], [doomed] = (
            fleet.start(dir=disks[0].path / "n"),
            fleet.start(dir=disks[1].path / "n", resources="work=1"),
        )
        with treadle.init(home.address):
            # An argument with a ref inside cannot move to the driver.
            shorten = treadle.remote(**AT_WORK)(lambda data: (data[0] if has_ref else data)[: 200 * KIB])
            result = shorten.remote((bytes(MIB), treadle.put(0)) if has_ref else bytes(MIB))
            treadle.wait([result], fetch_local=False)
            for disk in disks:
                disk.fill()
            others = []
            with contextlib.suppress(OutOfDiskError):
                while True:
                    others.append(treadle.put(bytes(2 * MIB)))
                    treadle.get(others[-1])
            others.clear()
            eventually(lambda: fleet.total("stored_parts") == 2)  # The result and its spare copy are all that is left.
            fleet.start(resources="work=1")
            eventually(lambda: len(treadle.nodes()) == 3)
            fleet.kill(home, doomed)
            with pytest.raises(ObjectLostError) if has_ref else contextlib.nullcontext():
                assert get_eventually(result) == bytes(200 * KIB)


def test_a_result_with_one_copy_whose_lineage_was_cut_gets_a_second_and_is_lost_with_both():
    with Fleet(object_store_memory="8MiB") as fleet:
        [home], [doomed] = fleet.start(), fleet.start(resources="work=1")
        with treadle.init(home.address):
            result = treadle.remote(**AT_WORK)(lambda data: data[: 200 * KIB]).remote(bytes(10 * MIB))
            treadle.wait([result], fetch_local=False)
            eventually(lambda: fleet.total("store_memory_bytes") + fleet.total("store_spilled_bytes") < MIB)
            assert fleet.total("stored_parts") == 2
            fleet.start(resources="work=1")
            eventually(lambda: len(treadle.nodes()) == 3)
            fleet.kill(home, doomed)
            with pytest.raises(ObjectLostError):
                get_eventually(result)


@pytest.mark.parametrize("awaits_copy", [True, False])
def test_a_result_that_needs_an_actor_which_has_ended(awaits_copy):
    with Fleet() as fleet:
        [home], [doomed] = fleet.start(resources="home=1"), fleet.start(resources="work=1")
        with treadle.init(home.address):
            actor = Keeper.options(resources={"home": 1}, max_restarts=-1, max_task_retries=-1).remote()
            pid = treadle.get(actor.pid.remote())
            result = treadle.remote(**AT_WORK)(lambda it: treadle.get(it.pid.remote()) and bytes(MIB)).remote(actor)
            treadle.wait([result], fetch_local=False)
            del actor
            eventually(lambda: is_gone(pid) and (not awaits_copy or fleet.total("stored_parts") == 2))
            fleet.restart(doomed, folder="none")
            # A node that is lost at once may take the only copy. The error must then be final.
            with contextlib.nullcontext() if awaits_copy else contextlib.suppress(ObjectLostError):
                assert get_eventually(result) == bytes(MIB)


def test_a_result_that_needs_an_ended_actor_gives_a_final_error_once_all_its_copies_are_gone():
    with Fleet() as fleet:
        [home], [doomed] = fleet.start(resources="home=1"), fleet.start(resources="work=1")
        with treadle.init(home.address):
            actor = Keeper.options(resources={"home": 1}).remote()
            pid = treadle.get(actor.pid.remote())
            result = treadle.remote(**AT_WORK)(lambda it: treadle.get(it.pid.remote()) and bytes(MIB)).remote(actor)
            treadle.wait([result], fetch_local=False)
            del actor
            eventually(lambda: is_gone(pid) and fleet.total("stored_parts") == 2)
            fleet.start(resources="work=1")
            eventually(lambda: len(treadle.nodes()) == 3)
            fleet.kill(home, doomed)
            with pytest.raises(ObjectLostError) as raised:
                treadle.get(result, timeout=30)
            assert raised.value.is_final


@pytest.mark.parametrize("lost", [1, 2])
def test_a_result_that_holds_a_set_of_instances_which_nothing_tells_apart(log, lost):
    class Token:
        pass

    def link_each_to_three_others():
        # The gaps stand for what earlier tasks have left in the worker's memory.
        spaced = [(Token(), [Token() for _ in range(os.urandom(1)[0])]) for _ in range(2000)]
        tokens, shuffler, links = [token for token, _ in spaced], random.Random(1), set()
        while len(links) < 3 * len(tokens) // 2:
            shuffler.shuffle(tokens)
            pairs = set(map(frozenset, zip(tokens[::2], tokens[1::2], strict=True)))
            links |= pairs if links.isdisjoint(pairs) else set()
        result = links, bytes(300 * KIB)
        log.add(hashlib.sha256(b"".join(pickle_parts(result, None, "result"))).hexdigest())
        return result

    with Fleet() as fleet:
        [home], [doomed] = fleet.start(), fleet.start(resources="work=1")
        with treadle.init(home.address):
            result = treadle.remote(**AT_WORK)(link_each_to_three_others).remote()
            treadle.wait([result], fetch_local=False)
            fleet.start(resources="work=1")
            eventually(lambda: len(treadle.nodes()) == 3)
            fleet.kill(*[doomed, home][:lost])
            try:
                links = get_eventually(result)[0]
            except ObjectLostError as error:
                first, *reruns = log.lines()
                assert lost == 2 and error.is_final
                assert first not in reruns, "a rerun that has the same bytes must be accepted"
                return
            assert len(links) == 3000
            # A rerun can have the same bytes by chance.
            assert log.lines()[-1] == log.lines()[0], "a rerun that has other bytes must not be accepted"
