"""Keeps the files of Data's disk shuffle in each node's private folder, and sends them over the cluster's own links.

Data would write them where any user can read them, and serve them at a port that asks for no key.
"""

from __future__ import annotations

import os
import struct
from types import SimpleNamespace
from typing import Any

import treadle
from treadle._runtime_env.task_folder import scratch_folder

_BYTES_IN_A_REPLY = 16 << 20

# A file's name, an offset and a length, and the bytes that go before those.
_Range = tuple[str, int, int, bytes]


class _ScratchPath(str):
    """A path in the job's folder on the node of whichever process holds it."""

    __slots__ = ()

    def __reduce__(self) -> tuple[Any, ...]:
        return _scratch_path, (os.path.basename(self),)


def _scratch_path(name: str) -> str:
    return _ScratchPath(os.path.join(scratch_folder() or "", name))


def _fetch(sink: Any, server: Any, members: list[Any]) -> None:
    """Writes each range of each member to the sink, after its length."""
    read, wanted, size = server.__ray_call__.options(max_task_retries=3).remote, list[_Range](), 0
    for member in members:
        for offset, length in member.ranges:
            for start in range(0, max(length, 1), _BYTES_IN_A_REPLY):
                part = min(length - start, _BYTES_IN_A_REPLY)
                wanted.append((member.path, offset + start, part, b"" if start else struct.pack(">Q", length)))
                if (size := size + part) >= _BYTES_IN_A_REPLY:
                    sink.write(treadle.get(read(_read, wanted)))
                    wanted, size = [], 0
    sink.write(treadle.get(read(_read, wanted)))


def _read(server: Any, wanted: list[_Range]) -> bytes:
    parts = []
    for path, offset, length, before in wanted:
        with open(os.path.join(server.base_dir, os.path.basename(path)), "rb") as file:
            parts += [before, os.pread(file.fileno(), length, offset)]
        if len(parts[-1]) != length:
            raise EOFError(f"The shuffle's file {path} has been cut short. Run the dataset again.")
    return b"".join(parts)


def _patch_runtime(module: Any) -> None:
    def fetch(sink: Any, shuffle_id: str, node_id: str, members: list[Any], *_limit: int, **_named_limit: int) -> None:
        name = module._file_server_name(shuffle_id, node_id)
        _fetch(sink, treadle.get_actor(name, module._SHUFFLE_FILE_SERVER_NAMESPACE), members)

    module.ShuffleFileServer._serves_its_node = True
    module._fetch_from_file_server = fetch
    module._make_flight_server = lambda _host, _folder: SimpleNamespace(port=None)
    module.disk_shuffle_dirs = lambda shuffle_id: tuple(_scratch_path(f"{shuffle_id}-{it}") for it in ("map", "reduce"))


PATCHES = {"ray.data._internal.execution.operators.shuffle_operators.disk_shuffle_runtime": _patch_runtime}
