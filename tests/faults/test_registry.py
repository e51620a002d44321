"""The registry of shared names gives one answer or a typed error, and nothing else depends on it."""

import math
import pickle
from concurrent.futures import ThreadPoolExecutor

import psutil
import pytest

import treadle
from drills.name_race import race, registry_at, voters
from faultkit import Fleet
from support import MIB, eventually
from support.command import refusal, run
from support.fleets import connected_fleet
from support.linearizability import Call, is_linearizable
from support.needs import need
from treadle import _registry
from treadle._registry import ABSENT
from treadle.exceptions import RegistryError

pytestmark = pytest.mark.treadle_only("Treadle's own registry")


def create(key, value=b"value"):
    succeeded, entry = _registry.compare_and_set(key, ABSENT, value)
    assert succeeded
    return entry


def freeze(node):
    node.freeze()
    eventually(lambda: psutil.Process(node.pid).status() == psutil.STATUS_STOPPED)


def test_a_write_needs_the_version_that_its_key_has():
    with connected_fleet(1) as fleet:
        assert registry_at(fleet.members[0]) is None
        first, second, _ = create("a/1"), create("a/2"), create("b")
        assert _registry.compare_and_set("a/1", ABSENT, b"other") == (False, first)
        assert _registry.delete("a/1", second.version) == (False, first)
        assert treadle.get(treadle.remote(lambda: _registry.list_entries("a/")).remote()) == [first, second]
        assert _registry.delete("a/1", first.version) == (True, None)
        assert create("a/1").version > second.version > first.version
        with pytest.raises(ValueError, match="shorter"):
            create("c", bytes(MIB))
        assert "nothing to recover" in run("recover-names", f"--address={fleet.members[0].address}")


@pytest.mark.parametrize("nodes", [2, 3])
def test_a_full_registry_outlives_the_restart_of_each_node_with_an_empty_disk(nodes):
    with connected_fleet(nodes) as fleet:
        entries = []
        with pytest.raises(RegistryError, match="full"):
            entries.extend(create(f"{number:04}", bytes(64 << 10)) for number in range(1000))
        for node in voters(fleet, nodes):
            fleet.restart(node, "none")
            voters(fleet, nodes)
        assert len(entries) == 255 and _registry.list_entries("") == entries


def test_the_history_of_a_race_under_faults_is_linearizable():
    need(True)
    with Fleet(networked=True) as fleet:
        history = race(fleet, jobs=6, rounds=1)
    assert is_linearizable(history)
    answered = sorted(call for call in history if call.ended < math.inf)
    replaced = next(call for call in answered if call.before not in (None, call.after))
    assert not is_linearizable(
        [*history, Call(replaced.ended + 1, replaced.ended + 2, replaced.before, replaced.before)]
    )
    assert not is_linearizable([*history, replaced._replace(after="a second winner")])


def test_without_a_majority_tasks_run_and_names_fail_until_they_are_recovered():
    with connected_fleet(3) as fleet, ThreadPoolExecutor() as pool:
        entry = create("name")
        survivor, *lost = fleet.members
        cluster = f"--address={survivor.address}"
        # A call that needs the survivor's vote shows that it has the name.
        freeze(lost[0])
        _registry.get("name")
        freeze(lost[1])
        read, too_early = pool.submit(_registry.get, "name"), pool.submit(refusal, "recover-names", cluster)
        assert "treadle forget" in too_early.result()
        error = pickle.loads(pickle.dumps(read.exception()))
        assert isinstance(error, RegistryError) and not error.is_outcome_unknown

        fleet.kill(*lost)
        fleet.start()
        eventually(lambda: "treadle recover-names" in run("status", "--brief", cluster))
        assert treadle.get(treadle.remote(lambda value: len(value)).remote(treadle.put(bytes(MIB)))) == MIB
        assert "Entries recovered: 1" in run("recover-names", cluster)
        recovered = _registry.get("name")
        assert recovered.value == entry.value and recovered.version > entry.version


def test_names_are_not_recovered_at_a_node_that_is_cut_off_from_a_working_registry():
    need(True)
    with Fleet(networked=True) as fleet:
        apart, *others = fleet.start(3)
        run("published", f"--address={apart.address}")
        # The command still reaches every node.
        fleet.network.cut({apart.host}, {node.host for node in others})
        eventually(lambda: registry_at(apart)["state"] == "no_majority", 60)
        assert "may still be working" in refusal("recover-names", f"--address={apart.address}")


def test_clusters_that_merge_with_names_on_both_sides_answer_nothing_until_they_are_joined():
    with Fleet() as one, Fleet() as other:
        other.key_file = one.key_file
        for fleet, keys in [(one, ["both", "a", "b"]), (other, ["both", "c"])]:
            with treadle.init(address=fleet.start()[0].address):
                for key in keys:
                    create(key, str(len(keys)).encode())
        bridge = one.start_on(None, seeds=f"{one.members[0].address},{other.members[0].address}")
        eventually(lambda: all(registry_at(node)["state"] == "split" for node in one.members + other.members))
        assert '"both" was in two registries' in run("recover-names", f"--address={bridge.address}")
        with treadle.init(address=bridge.address):
            assert {it.key: it.value for it in _registry.list_entries("")} == {
                "a": b"3",
                "b": b"3",
                "both": b"3",
                "c": b"2",
            }
