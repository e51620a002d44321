"""What `treadle jobs JOB --profile` says of a job that has ended."""

import time

import pytest

import treadle
from support import eventually
from support.command import alive, ask, past_job, refusal, run, up
from treadle.util.scheduling_strategies import NodeAffinitySchedulingStrategy

pytestmark = [pytest.mark.treadle_only("Treadle's own command line"), pytest.mark.usefixtures("down")]

MIB = 1 << 20


@pytest.fixture(autouse=True)
def _job_name(monkeypatch):
    monkeypatch.setenv("TREADLE_JOB_NAME", "nightly")


def named(name, function, **options):
    return treadle.remote(function).options(name=name, **options)


def rows_of(profile):
    return {row["name"]: row for row in profile["functions"]} if profile else {}


def end_job():
    """Returns the profile's rows by function, and its causes by kind."""
    treadle.shutdown()
    eventually(lambda: past_job("nightly")["ended"])
    profile = ask("jobs", "nightly", "--profile")
    assert profile["verdict"] in run("jobs", "nightly", "--profile")
    return rows_of(profile), {cause["kind"]: cause for cause in profile["causes"]}


@pytest.mark.parametrize("is_got_inside", [False, True])
def test_a_hot_key_is_named(is_got_inside):
    def split():
        return [bytes(4 * MIB if key == 5 else 1024) for key in range(8)]

    def join(*pieces):
        time.sleep(sum(map(len, treadle.get(*pieces) if is_got_inside else pieces)) / (8 * MIB))

    treadle.init(up("--nodes=2"))
    rows = [named("split", split, num_returns=8).remote() for _ in range(4)]
    treadle.wait([row[0] for row in rows], num_returns=4)
    columns = [[list(column)] if is_got_inside else column for column in zip(*rows, strict=True)]
    treadle.get([named("join", join).remote(*column) for column in columns])
    rows, causes = end_job()
    assert causes["hot_key"]["function"] == "join" and "16.0 MiB of input" in causes["hot_key"]["sentence"]
    assert rows["join"]["attempts"] == 8 and 3 << 10 < rows["join"]["input_bytes"]["median"] < 6 << 10
    assert rows["join"]["running_us"]["max"] >= 1_900_000 and "spill" not in causes


def test_a_slow_machine_is_named():
    address = up("--nodes=3")
    nodes = alive(address)
    treadle.init(address)
    on = [NodeAffinitySchedulingStrategy(node["node_id"], soft=False) for node in nodes]
    step = [named("step", lambda seconds: time.sleep(seconds), scheduling_strategy=it) for it in on]
    treadle.get([step[nth].remote(0.4 if nth == 1 else 0.02) for nth in [0, 1, 2] * 10])
    rows, causes = end_job()
    assert causes["slow_machine"]["node"] == nodes[1]["address"] and not {"hot_key", "spill"} & set(causes)
    assert rows["step"]["queued_us"]["max"] >= 400_000


def test_spilling_is_named_with_the_function_whose_results_were_spilled():
    treadle.init(up("--object-store-memory=32MiB"))
    blocks = [named("load", lambda: bytes(8 * MIB), max_retries=0).remote() for _ in range(16)]
    treadle.wait(blocks, num_returns=16)
    treadle.get([named("count", lambda block: len(block)).remote(block) for block in blocks])
    rows, causes = end_job()
    assert causes["spill"]["function"] == "load" and "hot_key" not in causes
    assert rows["load"]["spilled_bytes"] >= 96 * MIB and rows["count"]["spilled_bytes"] == 0


def test_subtasks_memory_and_repeats_are_measured_and_equal_tasks_are_not_blamed(tmp_path):
    def fail_once():
        if not (tmp_path / "failed").exists():
            (tmp_path / "failed").touch()
            raise OSError

    def parent():
        began = time.monotonic()
        treadle.get(named("child\x1b[2J", lambda: len(b"x" * (200 * MIB))).remote())
        return time.monotonic() - began

    address, began = up(), time.monotonic()
    treadle.init(address)
    ran, _ = treadle.get([named("parent", parent).remote(), named("flaky", fail_once, retry_exceptions=True).remote()])
    eventually(lambda: ask("jobs", "--all")["jobs"] and len(rows_of(ask("jobs", "nightly", "--profile"))) == 3)
    treadle.shutdown()
    lived = time.monotonic() - began
    rows, causes = end_job()
    assert 200 * MIB < rows["child\x1b[2J"]["memory_bytes"]["max"] < 400 * MIB
    assert (rows["flaky"]["attempts"], rows["flaky"]["repeated"]) == (2, 1)
    # The test's own questions are time in the driver, which is named from a second on. The parent's time is not.
    assert 1e6 <= causes.pop("driver", {"cost_us": 1e6})["cost_us"] <= max(1e6, (lived - ran) * 1e6)
    assert [cause for cause in causes.values() if cause["function"] != "flaky"] == []
    assert "\x1b" not in run("jobs", "nightly", "--profile")
    assert "<JOB>" in refusal("jobs", "--profile")


def test_the_profile_of_any_number_of_functions_is_bounded():
    treadle.init(up())
    nothing = treadle.remote(lambda: None)
    treadle.get([nothing.options(name=f"{nth} " + "x" * 1000).remote() for nth in range(300)])
    rows, _ = end_job()
    assert len(rows) == 33 and sum(row["attempts"] for row in rows.values()) == 300
    assert all(len(row["name"]) <= 200 and len(row["timeline"]["busy_us"]) <= 64 for row in rows.values())


def test_a_kill_for_memory_is_named():
    def grow():
        kept = b"x" * (300 << 20)
        time.sleep(60)
        return kept

    treadle.init(up("--memory=200MiB"))
    with pytest.raises(treadle.exceptions.OutOfMemoryError):
        treadle.get(named("grow", grow).remote())
    _, causes = end_job()
    assert causes["out_of_memory"]["function"] == "grow" and "once" in causes["out_of_memory"]["sentence"]


def test_time_in_the_driver_is_named_and_all_of_the_jobs_time_is_accounted_for():
    treadle.init(up())
    began = time.monotonic()
    treadle.get(named("brief", lambda: time.sleep(0.2)).remote())
    time.sleep(max(1.5, time.monotonic() - began))
    lived_us = (time.monotonic() - began) * 1e6
    _, causes = end_job()
    spent = ask("jobs", "nightly", "--profile")["time"]
    assert causes["driver"]["cost_us"] == spent["driver_us"] >= 1_500_000 and spent["tasks_us"] >= 200_000
    assert sum(spent.values()) >= lived_us and "in the driver's own code" in run("jobs", "nightly", "--profile")
