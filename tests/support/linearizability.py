"""Decides whether the history of one register is linearizable, by Wing and Gong's search. Written values are unique."""

import math
from collections.abc import Hashable, Iterable
from typing import NamedTuple


class Call(NamedTuple):
    """A call that found `before` and left `after`. One whose outcome is unknown ends at infinity, or never happened."""

    began: float
    ended: float
    before: Hashable
    after: Hashable


def is_linearizable(history: Iterable[Call]) -> bool:
    calls = sorted(history, key=lambda call: call.began)
    to_try: list[tuple[Hashable, int, tuple[Call, ...]]] = [(None, 0, ())]
    tried = set()
    while to_try:
        value, begun, unplaced = to_try.pop()
        # A call may be placed once all that ended before it began have been. Placing a read early is never wrong.
        waiting = [call for call in unplaced if not call.before == call.after == value]
        while begun < len(calls) and all(calls[begun].began <= call.ended for call in waiting):
            if not calls[begun].before == calls[begun].after == value:
                waiting.append(calls[begun])
            begun += 1
        if all(call.ended == math.inf for call in waiting):
            return True
        for write in waiting:
            if write.before == value:
                state = (write.after, begun, tuple(call for call in waiting if call is not write))
                if state not in tried:
                    tried.add(state)
                    to_try.append(state)
    return False
