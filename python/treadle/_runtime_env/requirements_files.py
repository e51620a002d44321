"""Reads a requirements file where its job starts, as lines that mean the same on the nodes."""

from __future__ import annotations

import os
import re
from collections.abc import Iterator, Sequence
from pathlib import Path

from treadle._runtime_env import local_files

_INDEX = re.compile(r"""(?:^|\s)(?:-i|--index-url)[\s=]+['"]?(.+?)['"]?(?=\s+--?\w|$)""")


def read(field: str, path: str, sent: Sequence[str]) -> list[str]:
    """`sent` has the names on this machine of the `working_dir`, in whose copy the nodes will read the lines."""
    file = Path(path).expanduser().absolute()
    # Nothing here says where an archive's files came from, so the file is taken to be at its top.
    tops = [top if top.is_dir() else file.parent for top in (Path(each).expanduser() for each in sent)]
    try:
        return list(dict.fromkeys(_statements_in(file, tops, above=())))  # uv takes an index only once from one file.
    except OSError as error:
        raise ValueError(f"'{field}' must be a list of packages or the path of a requirements file: {error}") from None


def _statements_in(file: Path, tops: list[Path], above: tuple[Path, ...]) -> Iterator[str]:
    if file.resolve() in above:
        return
    for statement in local_files.statements_in(local_files.read_lines(file)):
        if statement.startswith("-") and (index := _INDEX.search(statement)):
            yield f"--index-url {index[1]}"  # With one spelling, `read` finds the repeats.
            if not (statement := statement.replace(index[0], "", 1).strip()):
                continue
        option, value = local_files.split_option(statement)
        kind, value = local_files.OPTIONS.get(option), value.strip("'\"")
        beside = file.parent / value
        if tops and beside == file:  # No file means to include itself.
            beside = tops[0].absolute() / value
        is_relative = not value.startswith(("/", "$", "~", "file:")) and "://" not in value
        if kind not in ("requirements", "links") or not is_relative or not (beside.exists() or "${" in value):
            yield statement
        elif option in ("-r", "--requirement") and beside.is_file() and beside.suffix != ".toml":
            yield from _statements_in(beside, tops, (*above, file.resolve()))
        else:
            yield f"{option} {local_files.in_statement(_name_on_nodes(beside, tops))}"


def _name_on_nodes(path: Path, tops: list[Path]) -> str:
    for spell in (os.path.abspath, os.path.realpath):
        for top in tops:
            if Path(spell(path)).is_relative_to(spell(top)):
                return os.path.relpath(spell(path), spell(top))
    return os.path.realpath(path)
