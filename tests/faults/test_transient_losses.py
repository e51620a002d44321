"""A loss that is caused by a pause is not final: tasks spend no retry on it, and go on when the pause ends."""

import os
import signal
import time
from concurrent.futures import ThreadPoolExecutor
from functools import partial

import pytest

import treadle
from support import MIB, ON_RAY, eventually
from support.processes import driver, freeze
from support.signals import Gate, Log
from support.tasks import Keeper, after, echo

if ON_RAY:
    pytest.skip("treadle_only: Ray has no errors that pass", allow_module_level=True)

from drills.waiters import PROMISE_S, get_first, pinned, timed
from faultkit import Fleet
from support.fleets import connected_fleet
from treadle.exceptions import (
    ActorDiedError,
    ActorUnavailableError,
    GetTimeoutError,
    ObjectLostError,
    OwnerDiedError,
    RayTaskError,
    TaskCancelledError,
    TaskInterruptedError,
)
from treadle.util.scheduling_strategies import NodeAffinitySchedulingStrategy

# This is longer than a node takes to give up on a silent process. Set TREADLE_TEST_PAUSE_S to try a longer pause.
PAUSE_S = float(os.environ.get("TREADLE_TEST_PAUSE_S", "20"))
HEALS_IN_S = 15


def errors_of(refs):
    """Gets all the refs at the same time, and returns what each `get` raised or returned within the promised time."""
    with ThreadPoolExecutor(len(refs)) as pool:
        answers = pool.map(lambda ref: timed(partial(treadle.get, ref, timeout=PROMISE_S))[0], refs.values())
        return dict(zip(refs, answers, strict=True))


def once_back(refs, errors_end_in_s=HEALS_IN_S):
    """Gets the refs, and tries again after each non-final error, as the error's message advises."""
    deadline = time.monotonic() + errors_end_in_s
    while True:
        try:
            return treadle.get(refs, timeout=HEALS_IN_S)
        except ObjectLostError as error:
            assert not error.is_final and time.monotonic() < deadline, error
            time.sleep(0.05)


PAUSED_DRIVER = """
    from pathlib import Path
    from support.signals import Gate, Log
    from support.tasks import Keeper, after, echo

    folder = Path({folder!r})
    paused, made = Gate(folder / "paused"), Gate(folder / "made")

    def child(read, **options):
        return treadle.get(treadle.remote(read).options(num_cpus=0, **options).remote())

    def wrap(read):
        try:
            return read()
        except treadle.exceptions.ObjectLostError as error:
            raise KeyError("no table") from error

    @treadle.remote(num_cpus=0, max_retries=1, retry_exceptions=[ZeroDivisionError])
    def reader(name, read):
        log = Log(folder / name)
        paused.hold()
        try:
            value = read()
        except Exception:
            log.add("told")
            raise
        # This needs the only retry, so the pause must not have cost it.
        log.add("read")
        return value if log.lines().count("read") > 1 else 1 / 0

    treadle.init(address={address!r})
    small, late, keeper = treadle.put("value"), after.options(num_cpus=0).remote(made, "value"), Keeper.remote("value")
    treadle.get(keeper.all.remote())
    reads = dict(
        get=lambda: treadle.get(small),
        wait=lambda: treadle.get(treadle.wait([late])[0][0]),
        argument=lambda: treadle.get(echo.options(num_cpus=0, max_retries=0).remote(late)),
        call=lambda: treadle.get(keeper.call.remote(lambda items: made.hold() or items[0])),
        wrapped=lambda: wrap(lambda: treadle.get(small)),
        nested=lambda: child(lambda: treadle.get(small)),
        nested_once=lambda: child(lambda: wrap(lambda: treadle.get(small)), max_retries=0),
    )
    refs = [reader.remote(name, read) for name, read in reads.items()]
    paused.wait_for(len(reads))
    say(*reads)
    input()
    say(*treadle.get(refs, timeout=30))
    input()
"""


def test_tasks_that_read_from_a_paused_driver_are_told_and_then_run_again_without_spending_a_retry(tmp_path):
    with Fleet() as fleet:
        first, _ = fleet.start(2)
        with driver(PAUSED_DRIVER.format(address=first.address, folder=str(tmp_path))) as paused:
            logs = {name: Log(tmp_path / name) for name in paused.hear().split()}
            freeze(paused.process.pid)
            paused_at = time.monotonic()
            Gate(tmp_path / "paused").open()
            eventually(lambda: all(log.lines() for log in logs.values()), PROMISE_S)
            time.sleep(max(0, paused_at + PAUSE_S - time.monotonic()))
            Gate(tmp_path / "made").open()
            paused.process.send_signal(signal.SIGCONT)
            paused.resume()
            assert paused.hear().split() == ["value"] * len(logs)
            assert {name: log.lines() for name, log in logs.items()} == {
                name: ["told", "read", "read"] for name in logs
            }


@treadle.remote
def logged_get(refs, log):
    log.add()
    return treadle.get(refs[0])


@treadle.remote
def count_from(start):
    yield from range(start, start + 3)


@treadle.remote(num_cpus=0)
class Reader:
    def __init__(self, refs):
        self.read(refs)

    def read(self, refs):
        return treadle.get(refs)


@pytest.mark.parametrize("owner_returns", [True, False], ids=["owner returns", "owner dies"])
def test_the_waiters_of_blocked_tasks_get_a_non_final_error_and_later_the_outcome(owner_returns, tmp_path):
    gate, runs = Gate(tmp_path / "gate"), Log(tmp_path / "runs")
    with connected_fleet(2) as fleet:
        here, there = fleet.members
        lender, actor, borrower = pinned(Keeper, there).remote(), *(pinned(Keeper, here).remote() for _ in range(2))
        [source] = treadle.get(lender.call.remote(lambda _: [after.options(num_cpus=0).remote(gate, 7)]))
        pid = treadle.get(lender.pid.remote())
        gate.wait_for()
        freeze(pid)
        paused_at = time.monotonic()

        chain = task = echo.options(max_retries=0).remote(source)
        for _ in range(500):
            chain = echo.remote(chain)
        items, late_actor = count_from.remote(source), pinned(Keeper, here).remote(source)
        calls = [actor.add.remote(source), actor.add.remote("later")]
        refs = {
            "a task with no retry": task,
            "the end of a chain": chain,
            "a task that gets it": pinned(logged_get, here).remote([source], runs),
            "a borrower of a blocked task": pinned(get_first, there).remote([task]),
            "a borrower's task": treadle.get(borrower.call.remote(lambda _: [echo.remote(source)]))[0],
            "a call": calls[0],
            "a call behind it": calls[1],
            "a call to an actor that is made from it": late_actor.call.remote(lambda items: items[0]),
        }
        cancelled, unrepeatable = echo.remote(source), pinned(get_first, here, max_retries=0).remote([source])
        reads_an_outcome = pinned(get_first, here).remote([unrepeatable])
        of_actors = {
            "a call": pinned(Reader, here).remote([]).read.remote([source]),
            "a constructor": pinned(Reader, here).remote([source]).read.remote([]),
        }
        for kind, error in errors_of(refs).items():
            assert isinstance(error, OwnerDiedError) and not error.is_final, f"{kind} got {error!r:.300}"
            assert error.object_ref_hex == source.hex() and "not final" in str(error), kind
        for wait in (partial(treadle.wait, [task]), partial(next, items)):
            with pytest.raises(OwnerDiedError, match="not final"):
                wait()
        assert time.monotonic() - paused_at <= PROMISE_S
        treadle.cancel(cancelled)
        with pytest.raises(TaskCancelledError):
            treadle.get(cancelled, timeout=5)

        time.sleep(max(0, paused_at + PAUSE_S - time.monotonic()))
        assert len(runs.lines()) == 1
        gate.open()
        os.kill(pid, signal.SIGCONT if owner_returns else signal.SIGKILL)
        if owner_returns:
            assert once_back(list(refs.values())) == [7, 7, 7, 7, 7, 1, 2, 7]
            assert treadle.get(list(items)) == [7, 8, 9]
        else:
            assert once_back(refs.pop("a call behind it")) == 1
            for ref in refs.values():
                eventually(lambda ref=ref: getattr(errors_of({0: ref})[0], "is_final", True), HEALS_IN_S)
            assert not any(isinstance(got, int | GetTimeoutError) for got in errors_of(refs).values())
        assert len(runs.lines()) == 2
        # A task that cannot be retried keeps the error as its outcome, and so does one that can only read that outcome.
        for ref in (unrepeatable, reads_an_outcome):
            eventually(lambda ref=ref: isinstance(errors_of({0: ref})[0], RayTaskError), HEALS_IN_S)
            error = errors_of({0: ref})[0]
            assert type(error) is TaskInterruptedError and not error.is_final and not error.cause.is_final
        # By default an actor's code may not be retried either.
        for error, kind in zip(errors_of(of_actors).values(), [TaskInterruptedError, ActorDiedError], strict=True):
            assert type(error) is kind and not error.is_final


def test_work_for_a_paused_node_waits_for_it_and_an_actor_that_is_restarted_meanwhile_is_reported(capfd, tmp_path):
    gate = Gate(tmp_path / "gate")
    with connected_fleet(2) as fleet:
        here, there = fleet.members
        preferring = NodeAffinitySchedulingStrategy(there.node_id, soft=True)
        waits = pinned(Keeper, there, max_restarts=1).remote()
        moves = Keeper.options(scheduling_strategy=preferring, num_cpus=0, max_restarts=1, max_task_retries=1).remote()
        assert treadle.get([waits.add.remote("kept"), moves.add.remote("reset")]) == [1, 1]
        only_copy = waits.call.options(copies=1).remote(lambda _: bytes(2 * MIB))
        in_flight = waits.hold.remote(gate)
        gate.wait_for()
        treadle.wait([only_copy], fetch_local=False)

        there.freeze()
        paused_at = time.monotonic()
        time.sleep(3)  # The node must be suspected before the next tasks are submitted, or they would be sent to it.
        refs = {
            "in flight": in_flight,
            "queued": waits.add.remote("queued"),
            "caller": pinned(treadle.remote(lambda: treadle.get(waits.call.remote(lambda it: it[0]))), here).remote(),
            "reader": pinned(treadle.remote(lambda data: len(data)), here, max_retries=0).remote(only_copy),
        }
        tied = pinned(echo, there, max_retries=0).remote("tied")
        errors = errors_of(refs)
        assert time.monotonic() - paused_at <= PROMISE_S
        kinds = [ActorUnavailableError] * 3 + [ObjectLostError]
        for (name, error), kind in zip(errors.items(), kinds, strict=True):
            assert isinstance(error, kind) and not error.is_final, f"{name} got {error!r:.300}"
        assert treadle.get(moves.all.remote(), timeout=PROMISE_S) == []

        time.sleep(max(0, paused_at + PAUSE_S - time.monotonic()))
        assert not treadle.wait([tied], timeout=0)[0]
        assert f"{there.address} does not answer" in treadle.why(tied) and "is held up by" in treadle.why(in_flight)
        gate.open()
        there.thaw()
        assert once_back([*refs.values(), tied]) == [None, 2, "kept", 2 * MIB, "tied"]
        assert treadle.get(waits.all.remote()) == ["kept", "queued"]
    warnings = capfd.readouterr().err.splitlines()
    assert any(there.node_id in line and "tied to it is waiting" in line for line in warnings)
    [warning] = [line for line in warnings if "restarted" in line]
    assert "Actor Keeper" in warning and there.node_id in warning and "state is reset" in warning


@treadle.remote(num_cpus=0)
class SlowStarter:
    def __init__(self, gate):
        gate.hold()

    def greet(self):
        return "started"


def test_the_waiters_of_a_frozen_actor_are_told_and_its_calls_go_on_with_its_state_when_it_thaws(tmp_path):
    in_call, in_constructor = Gate(tmp_path / "call"), Gate(tmp_path / "constructor")
    with connected_fleet(2) as fleet:
        here, there = fleet.members
        actor, starter = pinned(Keeper, there, max_restarts=1).remote("kept"), SlowStarter.remote(in_constructor)
        in_flight = actor.hold.remote(in_call)
        frozen = in_call.wait_for() + in_constructor.wait_for()
        for pid in frozen:
            freeze(pid)
        frozen_at = time.monotonic()
        queued = actor.add.remote("queued")
        refs = {
            "in flight": in_flight,
            "queued": queued,
            "dependent": echo.remote(queued),
            "caller": pinned(treadle.remote(lambda: treadle.get(actor.call.remote(lambda it: it[0]))), here).remote(),
            "to a constructor": starter.greet.remote(),
        }
        for name, error in errors_of(refs).items():
            assert isinstance(error, ActorUnavailableError) and not error.is_final, f"{name} got {error!r:.300}"
            assert error.object_ref_hex == refs[name].hex() and refs[name].hex() in str(error), name
        assert time.monotonic() - frozen_at <= PROMISE_S
        in_call.open()
        in_constructor.open()
        for pid in frozen:
            os.kill(pid, signal.SIGCONT)
        assert once_back(list(refs.values()), errors_end_in_s=5) == [None, 2, 2, "kept", "started"]
        assert treadle.get(actor.all.remote()) == ["kept", "queued"]
        assert in_call.arrivals() + in_constructor.arrivals() == frozen


def test_only_the_pieces_that_have_no_copy_left_are_lost():
    """One task's results are copied to several nodes, a stripe to each. The task's node and one of those are killed."""
    make = treadle.remote(lambda: [bytes([nth]) * 50_000 for nth in range(60)]).options(num_returns=60)
    with connected_fleet(6) as fleet:
        home, maker, *others = fleet.members
        pieces = pinned(make, maker, max_retries=0).remote()
        treadle.wait(pieces, num_returns=60, fetch_local=False)
        borrower = pinned(Keeper, home).remote(pieces)
        treadle.get(borrower.pid.remote())
        victim = max(others, key=lambda node: node.metrics()["store_memory_bytes"])
        share = round(victim.metrics()["store_memory_bytes"] / 50_000)
        maker.freeze()
        fleet.kill(victim, maker)

        def outcomes(refs):
            got = [timed(partial(treadle.get, ref, timeout=PROMISE_S))[0] for ref in refs]
            return [each.is_final if isinstance(each, ObjectLostError) else each[0] for each in got]

        got = outcomes(pieces)
        lost = [ref for ref, each in zip(pieces, got, strict=True) if each is True]
        assert 0 < len(lost) == share < 60
        assert all(each is True or each == nth for nth, each in enumerate(got))
        assert outcomes([pinned(echo, home).remote(piece) for piece in pieces]) == got
        assert treadle.get(borrower.call.remote(lambda items: outcomes(items[0]))) == got
        assert treadle.wait(pieces, num_returns=60 - share, fetch_local=False)[1] == lost
        with pytest.raises(ObjectLostError) as raised:
            treadle.wait(pieces, num_returns=60, fetch_local=False)
        assert raised.value.object_refs == lost


PAUSED_SENDER = """
    import contextlib, support
    from pathlib import Path
    from support.signals import Gate, Log
    from support.tasks import Keeper, echo

    folder = Path({folder!r})

    @treadle.remote(resources=dict(first=1), max_retries=0)
    def submit():
        Gate(folder / "paused").hold()
        fresh = dict(resources=dict(fresh=1), num_cpus=0)
        keeper = Keeper.options(**fresh).remote("actor")
        refs = [echo.options(max_retries=0, **fresh).remote("task"), keeper.call.remote(lambda items: items[0])]
        for ref in refs:
            try:
                treadle.get(ref)
            except treadle.exceptions.RayError as error:
                Log(folder / "told").add(type(error).__name__)
        Gate(folder / "resumed").hold()
        return support.eventually(lambda: once_saved(refs))

    def once_saved(refs):
        with contextlib.suppress(treadle.exceptions.ObjectLostError):
            return treadle.get(refs)

    (folder / "project").mkdir()
    treadle.init(address={address!r}, runtime_env=dict(working_dir=folder / "project"))
    ref = submit.remote()
    input()
    say(*treadle.get(ref, timeout=30))
"""


def test_work_without_retries_waits_for_the_working_dir_of_a_paused_driver(tmp_path):
    with Fleet() as fleet:
        [first], _ = fleet.start(resources="first=1"), fleet.start(resources="fresh=2")
        with driver(PAUSED_SENDER.format(address=first.address, folder=str(tmp_path))) as paused:
            (gate := Gate(tmp_path / "paused")).wait_for()
            freeze(paused.process.pid)
            gate.open()
            eventually(lambda: len(Log(tmp_path / "told").lines()) == 2, PROMISE_S)
            paused.process.send_signal(signal.SIGCONT)
            Gate(tmp_path / "resumed").open()
            paused.resume()
            assert paused.hear() == "task actor"


def test_a_timeout_does_not_run_while_the_working_dir_is_fetched(tmp_path):
    program = """
        from pathlib import Path
        from support.signals import Gate

        @treadle.remote(resources=dict(first=1))
        def submit():
            Gate(Path({folder!r}, "paused")).hold()
            return treadle.get(treadle.remote(timeout=3, resources=dict(fresh=1))(lambda: "done").remote())

        Path({folder!r}, "project").mkdir()
        treadle.init(address={address!r}, runtime_env=dict(working_dir=Path({folder!r}, "project")))
        say(treadle.get(submit.remote()))
    """
    with Fleet() as fleet:
        [first], _ = fleet.start(resources="first=1"), fleet.start(resources="fresh=1")
        with driver(program.format(address=first.address, folder=str(tmp_path))) as paused:
            (gate := Gate(tmp_path / "paused")).wait_for()
            freeze(paused.process.pid)
            gate.open()
            time.sleep(7)
            paused.process.send_signal(signal.SIGCONT)
            assert paused.hear() == "done"
