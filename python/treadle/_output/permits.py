"""A permit is an empty, private folder beside a commit's targets. Each file gets its name by a path through it.

The caller makes the permit, and removes it when the commit has ended, so a late repeat changes nothing. A caller that
is killed removes none, and nothing tells it from a live one of another cluster. So each write revokes all the permits
that it finds. That does a live write no harm, since its caller then commits those files itself.
"""

from __future__ import annotations

import contextlib
import os
import shutil
from collections.abc import Iterable

from treadle._output.folder import INTENT_SUFFIX, SKIPPED_PREFIX, hidden_path_in, is_hidden

# The permit for each folder.
Permits = dict[str, str]


def for_targets(targets: Iterable[str]) -> Permits:
    return {folder: hidden_path_in(folder) for folder in set(map(os.path.dirname, targets))}


def grant(permits: Permits) -> set[str]:
    """Returns those that could not be made. Their files are written directly, which raises whatever it must."""
    refused = set()
    for folder, permit in permits.items():
        try:
            os.makedirs(folder, exist_ok=True)
            os.mkdir(permit, 0o700)
        except OSError:
            refused.add(permit)
    return refused


def is_held(permit: str) -> bool:
    """Whether this process sees the permit, and is the user who granted it."""
    try:
        return os.lstat(permit).st_uid == os.geteuid()
    except OSError:
        return False


def revoke(permits: Iterable[str]) -> None:
    for permit in permits:
        revoked = hidden_path_in(os.path.dirname(permit))
        try:
            # The rename comes first, so that a commit that is still running cannot add a file during the removal.
            os.rename(permit, revoked)
        except OSError:  # A mounted bucket cannot rename a folder.
            revoked = permit
        shutil.rmtree(revoked, ignore_errors=True)
        with contextlib.suppress(OSError):
            os.rmdir(revoked)  # Another user's cannot be listed.


def revoke_all_in(folders: Iterable[str]) -> None:
    for folder in folders:
        with contextlib.suppress(OSError):
            hidden = (name for name in os.listdir(folder) if is_hidden(name) and not name.startswith(SKIPPED_PREFIX))
            revoke(os.path.join(folder, name) for name in hidden if not name.endswith(INTENT_SUFFIX))
