"""A worker or an actor that ends in good order finishes what it has accepted, and hands over what others need."""

import asyncio
import concurrent.futures
import ctypes
import gzip
import io
import os
import pickle
import sys
import time
import zipfile

import pyarrow as pa
import pyarrow.parquet as pq
import pytest

import treadle
from support import KIB, MIB, ON_RAY, eventually
from support.processes import driver, is_gone
from support.tasks import Keeper, after, on, stays_pending
from treadle.exceptions import RayActorError

if ON_RAY:
    pytest.skip("treadle_only: Ray keeps such workers instead of ending them", allow_module_level=True)

from drills.waiters import pinned
from support.fleets import connected_fleet

VALUE = b"v" * 200 * KIB


@treadle.remote(max_calls=1, max_retries=0)
def run_and_retire(log, function, *arguments):
    log.add(os.getpid())
    return function(*arguments)


def await_retirement(log):
    eventually(lambda: is_gone(int(log.wait_for(1)[0])))
    time.sleep(1)  # The objects that the worker alone kept would be freed in this time.


class PartialResultError(Exception):
    pass


@pytest.mark.parametrize("owner", ["the task", "the driver"])
def test_a_ref_inside_an_exception_outlives_the_worker_that_raised_it(job, log, owner):
    def fail(passed):
        raise PartialResultError(passed or [treadle.put(VALUE)])

    task = run_and_retire.remote(log, fail, [treadle.put(VALUE)] if owner == "the driver" else [])
    await_retirement(log)
    with pytest.raises(PartialResultError) as raised:
        treadle.get(task)
    assert treadle.get(raised.value.cause.args[0]) == [VALUE]


def test_a_ref_that_was_pickled_by_hand_outlives_the_worker_that_pickled_it(job, log):
    values = ["one", "two", VALUE]
    pickled = run_and_retire.remote(log, lambda: pickle.dumps([treadle.put(value) for value in values]))
    await_retirement(log)
    assert treadle.get(pickle.loads(treadle.get(pickled))) == values


def test_shipped_code_outlives_the_worker_that_shipped_it(job, log, tmp_path):
    module = tmp_path / "shipped_by_a_task.py"
    module.write_text("ANSWER = 42\n")

    def deploy():
        start = on("a", treadle.remote(lambda: on("a", Keeper).remote()), runtime_env={"py_modules": [str(module)]})
        return treadle.get(start.remote())

    service = treadle.get(run_and_retire.remote(log, deploy))
    await_retirement(log)
    read = treadle.remote(lambda: __import__("shipped_by_a_task").ANSWER)
    assert treadle.get(service.call.remote(lambda _: treadle.get(on("b", read).remote()))) == 42


def test_idle_workers_that_returned_a_put_are_ended(job):
    trial = on("a", treadle.remote(lambda number: (os.getpid(), treadle.put(number))))
    results = [treadle.get(trial.options(runtime_env={"env_vars": {"N": str(n)}}).remote(n)) for n in range(10)]
    eventually(lambda: sum(not is_gone(pid) for pid, _ in results) <= 5)
    assert treadle.get([ref for _, ref in results]) == list(range(10))


def test_the_calls_that_an_actor_made_just_before_exit_actor_all_run(job):
    collector = Keeper.remote()

    def report_and_exit(items):
        collector.add.remote(items[0])
        treadle.actor.exit_actor()

    for number in range(10):
        with pytest.raises(RayActorError):
            treadle.get(Keeper.remote(number).call.remote(report_and_exit))
    eventually(lambda: sorted(treadle.get(collector.all.remote())) == list(range(10)))


def test_the_tasks_of_a_dropped_actor_run_to_their_end_even_if_they_need_its_cpus(job, gate, log):
    def plan(_):
        on("a", treadle.remote(lambda: (gate.hold(), log.add("saved")))).remote()
        return os.getpid(), on("a", after).remote(gate, 7)

    planner = on("a", Keeper, num_cpus=2).remote()
    pid, result = treadle.get(planner.call.remote(plan))
    del planner
    gate.wait_for(2)
    assert stays_pending(result)
    gate.open()
    assert (treadle.get(result), log.wait_for(1)) == (7, ["saved"])
    eventually(lambda: is_gone(pid))


def test_an_actor_may_take_its_time_to_clean_up_and_may_submit_calls_meanwhile(job):
    collector = Keeper.remote()

    @treadle.remote
    class Slow:
        def __ray_shutdown__(self):
            time.sleep(6)
            collector.add.remote("cleaned up")

    treadle.get(Slow.remote().__ray_ready__.remote())
    eventually(lambda: treadle.get(collector.all.remote()) == ["cleaned up"])


def test_a_call_that_is_running_when_its_actor_exits_gives_its_result(job, gate):
    keeper = Keeper.options(max_concurrency=2).remote()
    running = keeper.call.remote(lambda _: (gate.hold(), time.sleep(6), 42)[-1])
    gate.wait_for()
    treadle.wait([keeper.__ray_terminate__.remote()])
    gate.open()
    assert treadle.get(running) == 42


def test_a_finished_call_whose_result_is_slow_to_be_stored_outlives_its_actor():
    with connected_fleet(2, networked=True) as fleet:
        there = fleet.members[1]
        keeper = pinned(Keeper, there).remote()
        treadle.get(keeper.pid.remote())
        fleet.network.throttle(there.host, 100)
        result = keeper.call.remote(lambda _: bytes(100 * MIB))
        keeper.__ray_terminate__.remote()
        assert len(treadle.get(result)) == 100 * MIB


@pytest.mark.parametrize("way", ["a file in a cycle", "a pool of threads", "a module's file", "a compressed file"])
def test_a_worker_that_ends_finishes_its_writes(job, log, tmp_path, way):
    path = tmp_path / "output"
    open_output = gzip.open if way == "a compressed file" else open

    def write(items):
        if way == "a pool of threads":
            items.append(concurrent.futures.ThreadPoolExecutor(1))
            items[0].submit(lambda: (time.sleep(0.5), path.write_text("data")))
            return
        file = open_output(path, "wt")
        file.write("data")
        items += [items, file]
        if way != "a file in a cycle":
            sys.kept_open = file

    if way == "a module's file":
        treadle.get(run_and_retire.remote(log, write, []))
    else:
        treadle.get(Keeper.remote().call.remote(lambda items: (log.add(os.getpid()), write(items))))
    await_retirement(log)
    with open_output(path, "rt") as file:
        assert file.read() == "data"


def test_a_worker_that_ends_finishes_the_writes_of_libraries_and_of_c_code(job, log, tmp_path):
    def write():
        table, libc = pa.table({"number": [1]}), ctypes.CDLL(None)
        libc.fopen.restype = ctypes.c_void_p
        libc.fputs(b"data", ctypes.c_void_p(libc.fopen(bytes(tmp_path / "c"), b"w")))
        parquet, archive = pq.ParquetWriter(tmp_path / "parquet", table.schema), zipfile.ZipFile(tmp_path / "zip", "w")
        member = io.TextIOWrapper(archive.open("member", "w"))
        parquet.write_table(table)
        member.write("data")
        sys.kept_open = parquet, archive, member

    treadle.get(run_and_retire.remote(log, write))
    await_retirement(log)
    assert (tmp_path / "c").read_text() == "data"
    assert pq.read_table(tmp_path / "parquet").num_rows == 1
    with zipfile.ZipFile(tmp_path / "zip") as archive:
        assert archive.read("member") == b"data"


def test_an_async_actor_that_ends_lets_its_own_asyncio_tasks_clean_up(job, log):
    @treadle.remote
    class Batcher:
        async def start(self):
            self.saving = asyncio.create_task(self.save_now_and_then())
            await asyncio.sleep(0)

        async def save_now_and_then(self):
            try:
                await asyncio.sleep(600)
            finally:
                log.add("saved")

    treadle.get(Batcher.remote().start.remote())
    assert log.wait_for(1) == ["saved"]


@pytest.mark.parametrize(
    "ending",
    ["del writer; treadle.shutdown()", "del writer", "treadle.wait([writer.leave.remote()]); treadle.shutdown()"],
)
def test_an_actor_that_ends_just_before_its_job_finishes_its_writes(tmp_path, ending):
    program = f"""
        import time

        @treadle.remote
        class Writer:
            def write(self):
                self.file = open({str(tmp_path / "output")!r}, "w")
                self.file.write("data")

            def leave(self):
                treadle.actor.exit_actor()

            def __ray_shutdown__(self):
                time.sleep(1)

        treadle.init(address="local", num_cpus=1)
        writer = Writer.remote()
        treadle.get(writer.write.remote())
        {ending}
    """
    with driver(program) as started:
        assert started.process.wait() == 0
    assert (tmp_path / "output").read_text() == "data"


@pytest.mark.parametrize(
    "use",
    [
        "treadle.get(treadle.remote(lambda: write() and None).remote())",
        "treadle.get(treadle.remote(max_calls=1)(lambda: write() and None).remote())",
        "treadle.get(treadle.remote(write).remote())",
        "treadle.get(Employer.remote().keep.remote())",
        "employer = Employer.remote(); treadle.get(employer.keep.remote()); treadle.get(employer.drop.remote())",
        "share()",
        "treadle.get(treadle.remote(share).remote())",
        "treadle.get(Employer.remote().keep.remote(write()))",
    ],
    ids=["task", "retiring task", "returned", "with creator", "actor", "captured", "captured in task", "with holder"],
)
def test_an_actor_whose_handle_a_worker_had_finishes_its_writes_before_the_job_ends(tmp_path, use):
    with connected_fleet(2) as fleet:
        program = f"""
            import time
            from treadle.util.scheduling_strategies import NodeAffinitySchedulingStrategy

            @treadle.remote
            class Writer:
                def write(self):
                    self.file = open({str(tmp_path / "output")!r}, "w")
                    self.file.write("data")

                def __ray_shutdown__(self):
                    time.sleep(1)

            def write():
                elsewhere = NodeAffinitySchedulingStrategy({fleet.members[1].node_id!r}, soft=False)
                writer = Writer.options(scheduling_strategy=elsewhere).remote()
                treadle.get(writer.write.remote())
                return writer

            def share():
                writer = write()
                treadle.get(treadle.remote(lambda: writer and time.sleep(0.3)).remote())

            @treadle.remote
            class Employer:
                def keep(self, writer=None):
                    self.writer = writer or write()

                def drop(self):
                    del self.writer

            treadle.init({fleet.members[0].address!r})
            {use}
            treadle.shutdown()
        """
        with driver(program) as started:
            assert started.process.wait() == 0
        assert (tmp_path / "output").read_text() == "data"


def test_the_actors_of_an_actor_that_ends_finish_their_writes_although_a_handle_is_left(job, tmp_path):
    def write(items):
        items.append((tmp_path / "output").open("w"))
        items[0].write("data")
        return os.getpid()

    def employ(_):
        sys.writer = Keeper.remote()
        return treadle.get(sys.writer.call.remote(write))

    writer = treadle.get(Keeper.remote().call.remote(employ))
    eventually(lambda: is_gone(writer))
    assert (tmp_path / "output").read_text() == "data"


def test_a_worker_that_ends_calls_a_writers_finalizer_only_once(job, log, tmp_path):
    path = tmp_path / "output"

    class Writer:
        def __init__(self, name, inner=None):
            self.name, self.inner = name, inner

        def close(self):
            self.inner = None
            with open(path, "a") as file:
                print(self.name, file=file)

        def __del__(self):
            self.close()

    treadle.get(run_and_retire.remote(log, lambda: setattr(sys, "kept_open", Writer("outer", Writer("inner")))))
    await_retirement(log)
    assert path.read_text().split() == ["outer", "inner"]
