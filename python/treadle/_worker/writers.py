"""Finds the program's open writers in the heap, says which file each leads to, and reports their failed writes."""

from __future__ import annotations

import contextlib
import errno
import gc
import io
import operator
import os
import stat
import sys
from collections.abc import Callable
from itertools import compress, filterfalse, repeat
from types import FunctionType
from typing import Any

from treadle import _native

_IO_BASE = io.IOBase.__mro__[1]
# A larger dictionary is data, not the attributes of a writer.
_MOST_ATTRIBUTES = 256
# These write through descriptors that no file of Python's has. Each may write to those after it.
_NATIVE_WRITERS = [
    ("pyarrow.lib", "_CRecordBatchWriter"),
    ("netCDF4", "Dataset"),
    ("h5py", "File"),
    ("pyarrow", "NativeFile"),
]
_ERRORS_OF_A_DISK = (errno.ENOSPC, errno.EDQUOT, errno.EFBIG, errno.EIO, errno.ESTALE)
# This holds an object that is younger than the zygote's `gc.freeze`, so only the program's own can hide it.
_witnesses: list[list[None]] = []
_has_reported = False


def note_start() -> None:
    _witnesses.append([])


def all_open() -> list[Any]:
    objects = all_objects()
    return writable_among(objects) + other_writers(objects)


def instances_of(kind: type) -> list[Any]:
    objects = all_objects()
    return list(compress(objects, map(operator.is_, map(type, objects), repeat(kind))))


def all_objects() -> list[Any]:
    everything = gc.get_objects()
    if _witnesses and not any(map(operator.is_, everything, repeat(_witnesses[0]))):
        gc.unfreeze()
        everything = gc.get_objects()
    return everything


def writable_files() -> list[Any]:
    return writable_among(all_objects())


def writable_among(objects: list[Any]) -> list[Any]:
    """Runs no Python code for each object, since the heap may be large."""
    files = []
    for file in compress(objects, map(issubclass, map(type, objects), repeat(_IO_BASE))):
        with contextlib.suppress(Exception):
            if not _is_for_printing(file) and not file.closed and file.writable():
                files.append(file)
    return files


def _is_for_printing(file: Any) -> bool:
    """A file that the program prints to is like any other, unless finishing it would close it."""
    is_own = file is sys.__stdout__ or file is sys.__stderr__
    return is_own or ((file is sys.stdout or file is sys.stderr) and type(file).__module__ != "_io")


def other_writers(objects: list[Any]) -> list[Any]:
    archive = getattr(sys.modules.get("tarfile"), "TarFile", ())
    kinds = {kind for kind in set(map(type, objects)) if closes_itself(kind) or issubclass(kind, archive)}
    return list(compress(objects, map(kinds.__contains__, map(type, objects))))


def closes_itself(kind: type) -> bool:
    """Whether the class is like a file, and has a finalizer. Other finalizers may free what a daemon thread uses."""
    if not any("__del__" in vars(base) for base in kind.__mro__):
        return False
    members = {name: member for base in reversed(kind.__mro__) for name, member in vars(base).items()}
    is_like_a_file = ("close" in members or "flush" in members) and not issubclass(kind, _IO_BASE)
    return is_like_a_file and type(members.get("__del__")) is FunctionType


def by_file(writers: list[Any]) -> list[tuple[Any, list[Any]]]:
    """Groups the writers by the file that they lead to, and leaves out plain files."""
    groups: dict[int, tuple[Any, list[Any]]] = {}
    for writer in writers:
        with contextlib.suppress(Exception):
            layers = layers_of(writer)
            files = [it for it in layers if is_file(it) and (type(it) is io.FileIO or not is_standard(it))]
            if files and any(type(it).__module__ not in ("_io", "tempfile") for it in layers):
                file = next((it for it in files[::-1] if descriptor_of(it) is not None), files[-1])
                if file.writable():
                    groups.setdefault(id(file), (file, []))[1].append(writer)
    return list(groups.values())


def layers_of(writer: Any) -> list[Any]:
    """Returns the writer, and then the files that it writes through."""
    layers = [writer]
    for layer in layers:
        members = gc.get_referents(layer)
        attributes = [it for it in members if type(it) is dict and len(it) < _MOST_ATTRIBUTES]
        members += [it for held in attributes for it in held.values()]
        layers += {id(it): it for it in members if is_file(it) and all(it is not seen for seen in layers)}.values()
    return layers


def is_file(value: object) -> bool:
    return issubclass(type(value), io.IOBase) and not issubclass(type(value), (io.BytesIO, io.StringIO))


def is_standard(value: object) -> bool:
    return type(value).__module__.partition(".")[0] in sys.stdlib_module_names


def descriptor_of(file: Any) -> int | None:
    with contextlib.suppress(Exception):
        return int(file.fileno())
    return None


def native_writers() -> list[Any]:
    kinds = [it for module, name in _NATIVE_WRITERS if (it := getattr(sys.modules.get(module), name, None))]
    found = held_anywhere(lambda kind: issubclass(kind, tuple(kinds))) if kinds else []
    return [it for kind in kinds for it in found if isinstance(it, kind) and _may_write_to_a_disk(it)]


def other_native_objects() -> list[Any]:
    """Lists what any other extension can close, whether or not it writes."""

    def is_wanted(kind: type) -> bool:
        close = next((vars(base)["close"] for base in kind.__mro__ if "close" in vars(base)), None)
        package = str(kind.__module__).partition(".")[0]
        is_other = package not in sys.stdlib_module_names and package not in ("pyarrow", "treadle")
        return is_other and callable(close) and type(close) is not FunctionType and not issubclass(kind, _IO_BASE)

    return held_anywhere(is_wanted)


def all_holders() -> list[Any]:
    """The collector may track neither a native object nor its container, and the zygote's modules are frozen."""
    holders = new = [*all_objects(), *gc.get_referents(*sys.modules.values())]
    while new:
        held = gc.get_referents(*new)
        new = list(filterfalse(gc.is_tracked, compress(held, map({dict, tuple}.__contains__, map(type, held)))))
        holders += new
    return holders


def held_anywhere(is_wanted: Callable[[type], bool]) -> list[Any]:
    held = gc.get_referents(*all_holders())
    wanted = set(filter(is_wanted, set(map(type, held))))
    return list({id(it): it for it in compress(held, map(wanted.__contains__, map(type, held)))}.values())


def open_streams_of_arrow() -> list[Any]:
    """Lists those that lead to no descriptor, as far as they say. Only a file system's can lead to a bucket."""
    if "pyarrow._fs" not in sys.modules:
        return []
    arrow = sys.modules["pyarrow"]
    kinds = {arrow.NativeFile, arrow.CompressedOutputStream, arrow.BufferedOutputStream}
    return [it for it in held_anywhere(kinds.__contains__) if not it.closed and it.writable() and not descriptor_of(it)]


def _may_write_to_a_disk(writer: Any) -> bool:
    if is_file(writer):
        is_in_memory = isinstance(writer, sys.modules["pyarrow"].BufferOutputStream)
        return not (writer.closed or is_in_memory or is_an_upload(writer)) and writer.writable()
    return True


def upload_classes() -> list[type]:
    """The kernel cannot list an upload. These are fsspec's files, and the writer that may have one of pyarrow's."""
    files = [it] if (it := getattr(sys.modules.get("fsspec.spec"), "AbstractBufferedFile", None)) else []
    for kind in files:
        files += kind.__subclasses__()
    return files + ([it] if (it := getattr(sys.modules.get("pyarrow.parquet"), "ParquetWriter", None)) else [])


def is_an_upload(file: Any) -> bool:
    """pyarrow gives a stream of its base class only for a file system's file."""
    is_arrows = type(file) is getattr(sys.modules.get("pyarrow"), "NativeFile", None)
    return descriptor_of(file) is None and (is_arrows or type(file) in upload_classes())


def name_of(file: Any) -> str:
    if (descriptor := descriptor_of(file)) is not None:
        return os.readlink(f"/proc/self/fd/{descriptor}")
    return str(getattr(file, "path", None) or f"an upload ({type(file).__name__})")


def output_of(writer: Any) -> str | None:
    """Names the file or the upload that the writer leads to. A pipe is none, and nor is what has been given up."""
    for layer in layers_of(writer):
        with contextlib.suppress(Exception):
            if is_an_upload(layer) or is_a_named_file(layer.fileno()):
                return name_of(layer)
    return None


def is_a_named_file(descriptor: int) -> bool:
    return stat.S_ISREG((status := os.fstat(descriptor)).st_mode) and status.st_nlink > 0


def attempt(writer: Any, write: Callable[[], object], output: str | None = None) -> None:
    """A writer that fails may close its file, so the caller may name that beforehand."""
    try:
        write()
    except (ValueError, NotImplementedError):  # A layer beneath it has been closed, or it cannot do this.
        pass
    except Exception as error:
        if output := output or output_of(writer):
            report_failed_write(ascii(output), error)
        else:
            report_if_of_a_disk(error)


def flush_c_streams() -> None:
    try:
        _native.flush_c_streams()
    except OSError as error:
        report_if_of_a_disk(error)


def report_if_of_a_disk(error: BaseException | None) -> None:
    if isinstance(error, OSError) and error.errno in _ERRORS_OF_A_DISK:
        report_failed_write("a file", error)


def report_failed_write(output: str, error: BaseException) -> None:
    """One such report is enough to fail the job."""
    global _has_reported
    if not _has_reported:
        _has_reported = True
        _native.report_lost_output(
            f"A worker could not finish {output}, which a task or an actor had left open: {error!a}. Close it in the "
            "call that writes to it, which then gets such an error itself."
        )
