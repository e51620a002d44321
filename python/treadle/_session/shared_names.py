"""Decides whether a name is looked for beyond its job, so that a job with only its own names needs no registry."""

from __future__ import annotations

import json
import warnings
from collections.abc import Callable
from typing import Literal, TypeVar

from treadle import _native
from treadle._runtime_env.job_setup import JobSetup
from treadle._session import lifecycle
from treadle.exceptions import NameLookupError, RegistryError

T = TypeVar("T")


def qualified(name: str, namespace: str | None) -> str:
    lifecycle.ensure_connected()
    return json.dumps([namespace or JobSetup.of_this_job().namespace, name])


def is_shared(kind: Literal["actor", "group"], qualified_name: str) -> bool:
    """Whether this job has created or found something detached under the name, or under any if it is ""."""
    return _native.note_name(f"{kind}/{qualified_name}", False)


def is_namespace_chosen(namespace: str | None) -> bool:
    """Whether the program has named the namespace, so that other jobs may have chosen the same."""
    return namespace is not None or JobSetup.of_this_job().is_namespace_chosen


def _shares_any() -> bool:
    return is_shared("actor", "") or is_shared("group", "")


def _refuse_to_wait_in_vain() -> None:
    """Only a job that has used something detached waits for a majority that is known to be missing."""
    try:
        _native.registry_probe()
    except RegistryError:
        if not _shares_any():
            raise


def list_shared(list_them: Callable[[], list[T]]) -> list[T]:
    """A job that has only its own names can always list them."""
    try:
        _refuse_to_wait_in_vain()
        return list_them()
    except RegistryError as error:
        if _shares_any():
            raise
        warnings.warn(f"Any detached actors are left out of this list: {error}", RuntimeWarning, stacklevel=3)
        return []


def look_up(name: str, find: Callable[[], T]) -> T:
    try:
        _refuse_to_wait_in_vain()
        return find()
    except RegistryError as error:
        raise NameLookupError(
            f"This job has nothing called '{name}', and it is not known whether something detached is: {error}"
        ) from None
