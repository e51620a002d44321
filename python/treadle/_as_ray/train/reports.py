"""Keeps the last reports of a training run that is a trial of Tune's.

They reach the trial through a queue. The trial's own report that it has ended could overtake them, and they would be
lost. So the trial first puts a mark in the queue, and waits until that comes out.
"""

import threading
from typing import Any

_MARK, _LONGEST_WAIT_S = "all earlier reports have been read", 30


def _keep_reports_in_order(module: Any) -> None:
    cls, has_read_mark = module._TrainSession, threading.Event()
    report, poll = cls.report, cls._poll_inter_actor_queue

    def report_in_turn(session: Any, *args: Any, **keywords: Any) -> None:
        if session._inter_actor_queue is not None and threading.current_thread() is session.training_thread:
            has_read_mark.clear()
            session._inter_actor_queue.actor.put.remote(_MARK)
            has_read_mark.wait(_LONGEST_WAIT_S)
        report(session, *args, **keywords)

    def poll_for_mark_too(session: Any) -> Any:
        if (item := poll(session)) != _MARK:
            return item
        has_read_mark.set()
        return None

    cls.report, cls._poll_inter_actor_queue = report_in_turn, poll_for_mark_too


PATCHES = {"ray.train._internal.session": _keep_reports_in_order}
