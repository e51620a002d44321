"""An outcome that a transient loss has caused is not final, and is not one after which to get the same ref again."""

import pytest

import treadle
from support import ON_RAY

if ON_RAY:
    pytest.skip("treadle_only: Ray has no transient losses", allow_module_level=True)

from treadle.exceptions import ActorDiedError, ObjectLostError, TaskInterruptedError
from treadle.util.multiprocessing import Pool


def meet_a_transient_loss(_):
    error = ObjectLostError("It is out of reach.")
    error._interruption = b"a pause"
    raise error


def test_a_pools_call_that_was_interrupted_does_not_say_to_ask_again(job):
    with Pool(1) as pool:
        for ask in (pool.map_async(meet_a_transient_loss, [1]).get, pool.imap(meet_a_transient_loss, [1]).next):
            with pytest.raises(TaskInterruptedError, match="out of reach") as raised:
                ask()
            assert not raised.value.is_final and not isinstance(raised.value, ObjectLostError)


@pytest.mark.parametrize("is_interrupted", [False, True])
def test_an_actors_death_is_as_final_for_a_task_that_passes_it_on(job, is_interrupted):
    @treadle.remote(max_retries=0)
    def pass_on():
        error = ActorDiedError()
        error.cause = TaskInterruptedError("__init__", "", loss) if is_interrupted else None
        raise error

    with pytest.raises(ObjectLostError) as met:
        meet_a_transient_loss(None)
    loss = met.value.with_traceback(None)
    with pytest.raises(ActorDiedError) as raised:
        treadle.get(pass_on.remote())
    assert raised.value.is_final != is_interrupted
