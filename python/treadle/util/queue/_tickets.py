"""The caller's side of one put or get, which has happened if it returns and has not if it raises.

The caller's last message may be lost with its machine, so the queue must already know what to presume without it. A
call therefore has three steps. It stages or takes its items, which is undone if no more is heard. It has the queue
presume that the call has returned, and waits for the answer. It then says so, and returns without waiting.

A call that is interrupted in its second step takes the presumption back before it raises. If the queue cannot be
reached just then, nobody can know which it presumes, and the error says so.
"""

from __future__ import annotations

import os
import threading
import time
from collections.abc import Awaitable, Callable, Coroutine
from typing import Any, Self, TypeVar, cast

from treadle import _native
from treadle._objects.resumable import is_transient
from treadle._objects.timed_reads import get_by
from treadle.exceptions import ActorDiedError, AmbiguousPutError, BackpressureError, PendingCallsLimitExceeded, RayError

T = TypeVar("T")
# `await_by` or `read_blocking`.
Read = Callable[[Any, float], Awaitable[Any]]

_RESEND_S = 0.1
# A queue gives a silent reader's items to others after 15 s. A get that is younger than this still has its own.
_SURELY_KEPT_S = 10.0
_REFUSALS = (BackpressureError, PendingCallsLimitExceeded)


async def read_blocking(ref: Any, deadline: float) -> Any:
    return get_by(ref, deadline)


def run_blocking(call: Coroutine[Any, Any, T]) -> T:
    """Runs a coroutine that reads by `read_blocking`. It never suspends, and so needs no event loop."""
    try:
        call.send(None)
    except StopIteration as end:
        return cast(T, end.value)
    raise AssertionError("A blocking call was suspended.")


class _Ticket:
    """Names one `stage` or `take`, and undoes it if the block raises."""

    # The methods of the actor that settle a ticket.
    _FINISH: str
    _UNDO: str

    def __init__(self, actor: Any, read: Read) -> None:
        self.name = os.urandom(16)
        self._actor, self._read = actor, read
        self._may_be_presumed = False

    async def __aenter__(self) -> Self:
        return self

    async def complete(self, deadline: float) -> bool:
        """Returns false if the queue has given up on this process meanwhile, so that the call must begin again."""
        self._may_be_presumed = True
        is_accepted = self._may_be_presumed = await self._presume(True, deadline)
        self._tell(self._FINISH if is_accepted else self._UNDO)
        return is_accepted

    async def _retract(self, error: BaseException) -> bool:
        """Returns whether the call is sure to have no effect, even if this process is never heard from again."""
        if not self._may_be_presumed or isinstance(error, (ActorDiedError, *_REFUSALS)):
            return True
        if is_transient(error) or isinstance(error, GeneratorExit):
            return False  # The one has waited as long as a call may, and the other cannot wait.
        try:
            return await self._presume(False, time.monotonic())
        except BaseException:
            return False

    async def _presume(self, has_returned: bool, deadline: float) -> bool:
        answer = _native.call_for_no_task(lambda: self._actor.presume.remote(self.name, has_returned))
        return bool(await self._read(answer, deadline))

    def _tell(self, method: str) -> None:
        """Calls the actor without waiting. The call outlasts its caller's cancellation, and the actor's silence."""
        try:
            # The future reads any error, so none is printed.
            _native.call_for_no_task(lambda: getattr(self._actor, method).remote(self.name)).future()
        except _REFUSALS:
            resend = threading.Timer(_RESEND_S, self._tell, (method,))
            resend.daemon = True
            resend.start()
        except RayError:
            pass  # The job has ended.


class PutTicket(_Ticket):
    _FINISH, _UNDO = "publish", "withdraw"

    async def __aexit__(self, _kind: object, error: BaseException | None, _traceback: object) -> None:
        if error is None:
            return
        # Nobody hears how a coroutine that is closed has ended.
        if await self._retract(error) or isinstance(error, GeneratorExit):
            self._tell(self._UNDO)
            return
        # A withdrawal might come too late. This way the item is added exactly once, provided that this process lives.
        self._tell(self._FINISH)
        raise AmbiguousPutError(
            "This put was interrupted when it could no longer be taken back. Do not repeat it: its item is added once "
            "the queue can be reached. If this process ends before then, the item may or may not be added."
        ) from error


class TakeTicket(_Ticket):
    _FINISH, _UNDO = "confirm", "give_back"

    def __init__(self, actor: Any, read: Read) -> None:
        super().__init__(actor, read)
        self._kept_until = time.monotonic() + _SURELY_KEPT_S

    async def complete(self, deadline: float) -> bool:
        try:
            return await super().complete(deadline)
        except ActorDiedError:
            if time.monotonic() < self._kept_until:
                return True  # The queue has ended, so nobody else can be given these items.
            raise

    async def __aexit__(self, _kind: object, error: BaseException | None, _traceback: object) -> None:
        if error is None:
            return
        if not await self._retract(error):
            error.add_note(
                "It is not known whether this get has taken its items. They go back once the queue can be reached, so "
                "it can be repeated. If this process ends before then, they may be lost."
            )
        self._tell(self._UNDO)
