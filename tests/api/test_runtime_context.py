"""What `get_runtime_context` and the process's title say about a driver, a task and an actor."""

import os
from pathlib import Path

import pytest

import treadle
from support import eventually
from support.tasks import Keeper

pytestmark = [pytest.mark.usefixtures("job"), pytest.mark.filterwarnings("ignore::DeprecationWarning")]


@pytest.fixture(scope="module", autouse=True)
def _public_titles():
    """Lets the shared cluster's workers show names. As an automatic fixture, this runs before that cluster starts."""
    with pytest.MonkeyPatch.context() as patch:
        patch.setenv("TREADLE_PUBLIC_TITLES", "1")
        yield


def describe(_instance=None):
    context = treadle.get_runtime_context()
    ids = {name: value.hex() for name, value in context.get().items() if name != "namespace"}
    assert ids == {name: getattr(context, f"get_{name}")() for name in ids}
    return sorted(ids), context.get_task_function_name(), context.get_actor_name(), context.get_session_name()


def test_the_context_describes_a_driver_a_task_and_an_actor():
    session = treadle.get_runtime_context().get_session_name()
    assert describe() == (["job_id", "node_id"], None, None, session)
    in_task = treadle.get(treadle.remote(describe).options(name="other").remote())
    assert in_task == (["job_id", "node_id", "task_id"], f"{__name__}.describe", None, session)
    in_actor = treadle.get(Keeper.remote().call.remote(describe))
    assert in_actor == (["actor_id", "job_id", "node_id", "task_id"], "support.tasks.Keeper.call", "", session)


def test_only_a_task_or_a_plain_actor_can_ask_whether_it_was_cancelled():
    @treadle.remote
    class Asynchronous:
        async def ask(self):
            return treadle.get_runtime_context().is_canceled()

    with pytest.raises(RuntimeError, match="worker"):
        treadle.get_runtime_context().is_canceled()
    with pytest.raises(RuntimeError, match="async actor"):
        treadle.get(Asynchronous.remote().ask.remote())


def title(pid):
    return Path(f"/proc/{pid}/cmdline").read_text().rstrip("\0 ").partition("::")[2]


def test_a_workers_title_says_what_it_is_running():
    pid, busy = treadle.get(treadle.remote(lambda: (os.getpid(), title("self"))).options(name="weave").remote())
    assert busy == "weave"
    eventually(lambda: title(pid) == "IDLE")
    keeper = Keeper.remote()
    pid, busy = treadle.get(keeper.call.remote(lambda _: (os.getpid(), title("self"))))
    assert busy == "Keeper.call"
    eventually(lambda: title(pid) == "Keeper")
