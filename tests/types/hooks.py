"""`treadle._hooks` has what the extension calls. This is never run: `make lint` has mypy check it."""

from treadle import _hooks
from treadle._native import Hooks

hooks: Hooks = _hooks
