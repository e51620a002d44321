"""A last call that fails, comes after its callee's hook, or is cut short is reported, and fails a submitted job."""

import os
import time

import pytest

import treadle
from support import eventually
from support.tasks import Boom, Keeper, fail

pytestmark = pytest.mark.treadle_only("Ray kills an actor with its creator or its job")


@pytest.fixture
def end_job(shared_cluster, tmp_path, monkeypatch, capsys):
    """Starts a job as if it had been submitted. Gives a function that ends it, and returns why it has failed."""
    (failures := tmp_path / "failures").touch()
    monkeypatch.setenv("TREADLE_JOB_FAILURES", str(failures))
    treadle.init(shared_cluster.address)

    def end():
        treadle.shutdown()
        assert ("A last call may be lost" in capsys.readouterr().err) == bool(failures.read_text())
        return failures.read_text()

    return end


@treadle.remote(num_cpus=0)
class Ender:
    def keep(self, hook=None, peer=None):
        self.hook, self.peer = hook, peer

    def call_peer(self):
        treadle.get(self.peer.add.remote(1))

    def write(self, path):
        path.write_text("data")

    def __ray_shutdown__(self):
        self.result = self.hook and self.hook(self.peer)


def raise_boom(_):
    raise Boom("in the hook")


def call_after_its_end(keeper):
    treadle.wait([keeper.__ray_terminate__.remote()])
    keeper.add.remote("lost")


@pytest.mark.parametrize(
    ("hook", "words"),
    [
        (raise_boom, "raised an exception in __ray_shutdown__"),
        (lambda _: fail.remote("unread"), "made a call as it ended, which failed"),
        (call_after_its_end, "which failed: ActorDiedError"),
        (lambda _: os._exit(1), "died before its __ray_shutdown__"),
        (lambda _: fail.remote("read").future().exception() and None, None),
        (lambda keeper: [keeper.add.remote(1), keeper.__ray_terminate__.remote()], None),
    ],
)
def test_a_last_call_that_fails_fails_the_job(end_job, hook, words):
    treadle.get(Ender.remote().keep.remote(hook, Keeper.remote()))
    reason = end_job()
    assert reason.startswith("error: a last call may be lost. Actor Ender") and words in reason if words else not reason


def test_a_last_call_that_fails_fails_the_job_although_its_actor_has_made_calls_before(end_job):
    ender = Ender.remote()
    treadle.get([ender.keep.remote(lambda _: fail.remote("unread"), Keeper.remote()), ender.call_peer.remote()])
    del ender
    assert "made a call as it ended, which failed" in end_job()


@pytest.mark.parametrize("younger", ["the writer", "the producer"])
def test_a_last_call_in_a_cycle_is_served_and_fails_the_job_if_it_comes_after_the_hook(end_job, tmp_path, younger):
    def write(writer):
        time.sleep(0.3)
        treadle.get(writer.write.remote(tmp_path / "output"))

    def employ(items):
        items += [Ender.remote(), Ender.remote()]
        producer, writer = items if younger == "the writer" else items[::-1]
        treadle.get([writer.keep.remote(None, producer), producer.keep.remote(write, writer)])

    treadle.get(Keeper.remote().call.remote(employ))
    reason = end_job()
    assert (tmp_path / "output").read_text() == "data"
    assert "was called, in write(), after its __ray_shutdown__" in reason if younger == "the writer" else not reason


def test_an_actor_whose_hook_has_run_refuses_what_is_no_last_call(end_job, gate, tmp_path):
    def employ(items):
        items += [Ender.options(name=name).remote() for name in ("older", "younger")]
        treadle.get([items[0].keep.remote(lambda _: gate.hold()), items[1].keep.remote()])

    treadle.get(Keeper.remote().call.remote(employ))
    gate.wait_for()
    with pytest.raises(treadle.exceptions.ActorDiedError):
        treadle.get(treadle.get_actor("younger").write.remote(tmp_path / "output"))
    gate.open()
    eventually(lambda: not treadle.util.list_named_actors())
    assert not end_job() and not (tmp_path / "output").exists()
