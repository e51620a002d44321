"""Merges, expands and sets `env_vars`, for workers and for submitted commands alike."""

from __future__ import annotations

import functools
import os
import re
import time
from collections.abc import Callable, Mapping

from treadle import _native
from treadle._runtime_env.places import Places

# Names with their unexpanded values, the inherited ones first. A replaced entry stays, as its successor may extend it.
Entries = list[tuple[str, str]]

_REFERENCE = re.compile(r"\$(?:(\w+)|\{(\w+)\})")
# These say where programs, modules and libraries are loaded from. `cli/search_paths.rs` judges the node's own.
_SEARCH_PATHS = ("PATH", "PYTHONPATH", "PYTHONHOME", "PYTHONPYCACHEPREFIX", "LD_LIBRARY_PATH", "LD_PRELOAD", "BASH_ENV")


def merged(inherited: Entries, own: Mapping[str, str]) -> Entries:
    """Lays `own` over `inherited`. To repeat an entry changes nothing, so an environment can be passed on."""
    entries, pending = list(inherited), set(own)
    for name, text in own.items():
        names = [each for each, _ in entries]
        last = max((place for place, each in enumerate(names) if each == name), default=None)
        # The same text means something else once a name in it has been given an entry.
        if last is None or entries[last][1] != text or _names_in(text) & ({*names[last:]} - {*names[:last], *pending}):
            entries.append((name, text))
        pending.remove(name)
    return entries


def in_force(entries: Entries) -> dict[str, str]:
    """Returns the entries that have not been replaced, in their order."""
    last = {name: place for place, (name, _) in enumerate(entries)}
    return dict(entries[place] for place in sorted(last.values()))


def expanded(entries: Entries) -> dict[str, str]:
    """Replaces `$NAME` and `${NAME}` with the value of an earlier entry, or else with this process's value.

    Whatever names an entry follows that entry's replacement, unless the replacement is made from it.
    """
    latest: dict[str, int] = {}
    sources: list[dict[str, int]] = []  # For each entry, the places of the entries that it names.
    for place, (name, text) in enumerate(entries):
        sources.append({named: latest[named] for named in _names_in(text) & latest.keys()})
        if name in latest:
            ingredients = [place]
            for each in ingredients:
                ingredients += set(sources[each].values()).difference(ingredients)
            for each in set(range(place)).difference(ingredients):
                if sources[each].get(name) == latest[name]:
                    sources[each][name] = place
        latest[name] = place

    @functools.cache
    def value_at(place: int) -> str:
        return _REFERENCE.sub(functools.partial(value_of, sources[place]), entries[place][1])

    def value_of(earlier: Mapping[str, int], reference: re.Match[str]) -> str:
        plain, braced = reference.groups("")
        if (name := plain or braced) in earlier:
            return value_at(earlier[name])
        # An unset `${UPPER_CASE}` expands to nothing. Any other text that names no variable is kept, because it is more
        # likely to be a template or a password.
        return os.environ.get(name, "" if braced.isupper() else reference[0])

    return {name: value_at(place) for name, place in latest.items()}


def _names_in(text: str) -> set[str]:
    return set(map("".join, _REFERENCE.findall(text)))


def set_safely(values: Mapping[str, str], places: Places, warn: Callable[[str, str], None] | None = None) -> None:
    """Sets this process's variables, without the places for code in them that another user could change.

    `warn` is given each such place, even one that the job has yet to make, and where it could be changed.
    """

    def is_safe(name: str, entry: str) -> bool:
        # The node has judged its own entries, and a library without a folder is found through another search path.
        if entry in entries_of(os.environ.get(name)) or (name == "LD_PRELOAD" and "/" not in entry):
            return True
        spot = places.weak_spot_of_named(entry or ".")
        if spot is not None and warn is not None:
            warn(entry or ".", spot)
        return spot is None

    for name, value in values.items():
        if name in _SEARCH_PATHS:
            entries = re.split("[: ]" if name == "LD_PRELOAD" else ":", value)
            # An empty `PATH` would mean the current folder.
            value = os.pathsep.join(each for each in entries if is_safe(name, each))
            value = value or (os.defpath if name == "PATH" else "")
        os.environ[name] = value
    if values.keys() & {"HOME", "PYTHONUSERBASE"}:  # Python runs the .pth files in the user's own site-packages.
        base = os.environ.get("PYTHONUSERBASE") or os.path.expanduser("~/.local")
        if (spot := places.weak_spot_of_named(base)) is not None:
            os.environ["PYTHONNOUSERSITE"] = "1"
            if warn is not None:
                warn(base, spot)
    time.tzset()


def entries_of(search_path: str | None) -> list[str]:
    return [entry for entry in (search_path or "").split(os.pathsep) if entry]


def as_entry(folder: str) -> str:
    """Returns a name for the folder that a search path can hold. It lasts for as long as this process does."""
    if os.pathsep not in folder:
        return folder
    end = f"{folder}/".index("/", folder.rindex(os.pathsep))
    _native.note_own_descriptor(descriptor := os.open(folder[:end], os.O_PATH))
    return f"/proc/{os.readlink('/proc/self')}/fd/{descriptor}{folder[end:]}"
