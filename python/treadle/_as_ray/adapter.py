"""The interface between the importer and each library's folder."""

from __future__ import annotations

from collections.abc import Callable, Mapping, Sequence
from typing import Any, NamedTuple

# What to call with each module, by its name, as soon as it has been imported.
Patches = Mapping[str, Callable[[Any], None]]
# Either a module's attributes, or the name of the module of Treadle's that takes its place.
StandIn = Mapping[str, object] | str


class Adapter(NamedTuple):
    """What one library needs. It holds in every process, from the moment that the library begins to be imported."""

    patches: Sequence[Patches] = ()
    # The modules that are loaded from Ray's wheel, each with its submodules.
    from_wheel: Sequence[str] = ()
    # These come before Treadle's modules of the same names, which come before the wheel's.
    stand_ins: Mapping[str, StandIn] = {}
