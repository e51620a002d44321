"""Decides which of a job's paths a process on this machine may load code and configuration from.

A path is only a name. On another machine than the job's own, the same name may lead to a folder that any user there has
made, so it is not enough that the job knows the name.
"""

from __future__ import annotations

from collections.abc import Iterable
from typing import NamedTuple

from treadle import _native


class Places(NamedTuple):
    """Who runs a job, and what its paths lead to on its own machine."""

    user: str | None
    identities: dict[str, str | None]

    @staticmethod
    def of_this_process(paths: Iterable[str]) -> Places:
        return Places(_native.this_user(), {path: _native.path_identity(path) for path in paths})

    def weak_spot(self, path: str) -> str | None:
        """Returns where another user could change a path that the job merely had, such as its current folder.

        The very folder that the job itself uses is the job's own choice, whoever can write to it.
        """
        if (identity := self.identities.get(path)) is not None and identity == _native.path_identity(path):
            return None
        return _native.weak_spot(path, self.user)

    def weak_spot_of_named(self, path: str) -> str | None:
        """Does the same for a path that the job has named for use on the nodes, whose owner it therefore trusts."""
        return _native.weak_spot(path, self.user, trust_owners=True)
