"""A job with patience sits out errors that are not final, and says what it is waiting for."""

import asyncio
import os
import signal
from concurrent.futures import ThreadPoolExecutor

import pytest

import treadle
from support import ON_RAY, eventually
from support.processes import freeze

if ON_RAY:
    pytest.skip("treadle_only: Ray has no errors that pass", allow_module_level=True)

from faultkit import Fleet
from support.command import refusal, run
from treadle import _native
from treadle._objects import timed_reads
from treadle.exceptions import ActorUnreachableError, GetTimeoutError
from treadle.util.queue import Queue


@treadle.remote(num_cpus=0)
class Source:
    def pid(self):
        return os.getpid()

    def one(self):
        return 1

    def ones(self):
        yield 1


@treadle.remote(max_retries=0)
def ask(source):
    return treadle.get(source.one.remote())


@treadle.remote(max_retries=0)
def invert(number):
    return 1 // number


async def awaited(ref):
    return await ref


def test_every_kind_of_waiter_sits_out_a_frozen_actor(capfd):
    printed = []

    def has_printed(text):
        printed.append(capfd.readouterr().err)
        return text in "".join(printed)

    with ThreadPoolExecutor(16) as threads, treadle.init("local", num_cpus=1, patience=float("inf")):
        source = Source.remote()
        pid = treadle.get(source.pid.remote())
        freeze(pid)
        try:
            ref, many = source.one.remote(), [source.one.remote() for _ in range(33_000)]
            waiters = [
                lambda: treadle.get(ref),
                lambda: min(treadle.get(many)),
                lambda: len(treadle.wait([ref])[0]),
                lambda: len(treadle.wait(many)[0]),
                lambda: ref.future().result(),
                lambda: asyncio.run(awaited(ref)),
                lambda: len(list(treadle.as_completed([ref]))),
                lambda: len(list(source.ones.remote())),
                lambda: treadle.get(invert.remote(ref)),
                lambda: treadle.get(ask.remote(source)),
            ]
            answers = [threads.submit(waiter) for waiter in waiters]
            eventually(lambda: has_printed("A task or an actor is waiting for"), 90)
            eventually(lambda: has_printed("The driver is waiting for") and _native.failure_of(many[-1]), 90)
            with pytest.raises(GetTimeoutError):
                treadle.get(ref, timeout=0.1)
            # This task needs the only slot, which the waiting task must therefore have lent.
            with pytest.raises(ZeroDivisionError):
                treadle.get([*many, invert.remote(0)])
            assert "held up by ActorUnreachableError" in treadle.why(ref) and "patience=" in treadle.why(ref)
            assert not any(answer.done() for answer in answers)
        finally:
            os.kill(pid, signal.SIGCONT)
        assert [answer.result() for answer in answers] == [1] * len(waiters)


def test_a_queues_timeout_holds_in_a_patient_job(monkeypatch):
    monkeypatch.setattr(timed_reads, "_PROMISED_SECONDS", 0.3)
    with treadle.init("local", num_cpus=1, patience=float("inf")):
        queue = Queue()
        queue.put("kept")
        pid = treadle.get(queue.actor.__ray_call__.remote(lambda _: os.getpid()))
        freeze(pid)
        try:
            for call in [
                lambda: asyncio.run(queue.get_async(timeout=0.1)),
                lambda: asyncio.run(queue.put_async("refused", timeout=0.1)),
                lambda: queue.get(timeout=0.1),
                lambda: queue.put("refused", timeout=0.1),
            ]:
                with pytest.raises(ActorUnreachableError):
                    call()
        finally:
            os.kill(pid, signal.SIGCONT)
        queue.put("next")
        assert [queue.get(), queue.get()] == ["kept", "next"]


def test_patience_is_checked_and_reaches_a_submitted_command(cluster, monkeypatch):
    cluster.add_node(num_cpus=1)
    for patience in (-1, float("nan")):
        with pytest.raises(ValueError, match="number of seconds"):
            treadle.init(patience=patience)
    with pytest.raises(TypeError, match="patience must be a number"):
        treadle.init(patience="long")
    assert "number of seconds" in refusal("submit", "--patience", "-1", "--", "true")
    assert run("submit", "--patience", "90.5", "--", "printenv", "TREADLE_PATIENCE").strip() == "90.5"
    monkeypatch.setenv("TREADLE_PATIENCE", "5m")
    with pytest.raises(ValueError, match="In TREADLE_PATIENCE"):
        treadle.init()


def test_a_ready_object_does_not_become_pending_while_its_loss_is_held_back():
    with Fleet() as fleet, ThreadPoolExecutor(1) as threads:
        [home], [far] = fleet.start(), fleet.start(resources="far=1")
        with treadle.init(home.address, patience=float("inf")):
            ref = treadle.remote(resources={"far": 1}, copies=1, max_retries=0)(lambda: bytes(300_000)).remote()
            treadle.wait([ref], fetch_local=False)
            far.freeze()
            try:
                value = threads.submit(treadle.get, ref)
                eventually(lambda: _native.failure_of(ref), 90)
                assert treadle.wait([ref], timeout=0) == ([ref], [])
            finally:
                far.thaw()
            assert value.result() == bytes(300_000)
