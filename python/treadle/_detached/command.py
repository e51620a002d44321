"""The Python side of `treadle actors`: `python -m treadle._detached.command REQUEST [KEY_FILE]`."""

from __future__ import annotations

import json
import sys

from treadle import _native
from treadle._detached import entries, names
from treadle._detached.entries import Entry
from treadle._session import lifecycle
from treadle._terminal import escape_for_terminal
from treadle.exceptions import RayError

_COLUMNS = ("namespace", "name", "class", "state", "user", "node_id", "restarts_left", "job_id")


def _describe(entry: Entry) -> dict[str, object]:
    namespace, name = entries.namespace_and_name(entry)
    if entry.state == "ending":
        state = "ending"
    elif _native.ask_owner_about(entry.target) in ("dead", "silent"):
        state = "lost"
    else:
        state = "alive" if entry.state == "kept" and (entry.is_group or entry.node) else "starting"
    restarts = None if entry.is_group else entry.restarts_left
    return dict(
        zip(_COLUMNS, (namespace, name, entry.title, state, entry.user, entry.node, restarts, entry.job), strict=True)
    )


def _list(listed: list[Entry], as_json: bool) -> None:
    described = list(map(_describe, listed))
    if as_json:
        print(json.dumps({"actors": described}))
    elif not described:
        print("There are no detached actors or placement groups.")
    else:
        rows = [[column.removesuffix("_id").replace("_", " ").upper() for column in _COLUMNS]]
        rows += [
            ["-" if it in (None, "") else escape_for_terminal(str(it)) for it in row.values()] for row in described
        ]
        widths = [max(map(len, column)) for column in zip(*rows, strict=True)]
        for row in rows:
            line = "  ".join(map(str.ljust, row, widths)).rstrip()
            print(line.encode(errors="backslashreplace").decode())  # A name may have lone surrogates.


def _end(listed: list[Entry], wanted: str) -> None:
    found = [entry for entry in listed if wanted and wanted in (entry.job, entries.namespace_and_name(entry)[1])]
    if not found:
        sys.exit(f"error: nothing detached has the name or job {wanted!r}. `treadle actors` lists what there is")
    if len(found) > 1:
        sys.exit(f"error: {len(found)} actors or groups are called {wanted!r}. Give --namespace, or the job of one")
    if found[0].state == "claimed":
        names.find(found[0].key, found[0].id)
    names.end(found[0].key, found[0].id)
    print(f"Ended {wanted!r}.")


def main(key_file: str | None, address: str, end: str | None, namespace: str | None, as_json: bool) -> None:
    try:
        lifecycle.init(address, key_file=key_file)
        listed = entries.read_all("actor") + entries.read_all("group")
        listed = [entry for entry in listed if namespace in (None, entries.namespace_and_name(entry)[0])]
        _list(listed, as_json) if end is None else _end(listed, end)
    except RayError as error:
        sys.exit(f"error: {escape_for_terminal(str(error))}")


if __name__ == "__main__":
    main(next(iter(sys.argv[2:]), None), **json.loads(sys.argv[1]))
