"""Collects the licence notices of the crates that are built into the daemon and the extension, to ship in the wheel."""

import json
import subprocess
from pathlib import Path
from typing import Any

ROOT = Path(__file__).parent.parent
NOTICE_FILES = ("LICENSE", "LICENCE", "COPYING", "COPYRIGHT", "NOTICE")
# Copies of the Apache licence differ mostly in what follows this.
END_OF_TERMS = "END OF TERMS AND CONDITIONS"


def shipped_crates() -> list[dict[str, Any]]:
    """Returns the third-party crates that are linked in, as `cargo metadata` describes them."""
    packages = "--package=treadle-node", "--package=treadle-py", "--package=treadle-alloc"
    tree = _cargo("tree", "--edges=normal,no-proc-macro", "--prefix=none", *packages)
    linked = {tuple(line.split()[:2]) for line in tree.splitlines()}
    host = _cargo("--version", "--verbose").partition("host: ")[2].split()[0]
    known = json.loads(_cargo("metadata", "--format-version=1", f"--filter-platform={host}"))["packages"]
    return [crate for crate in known if crate["source"] and (crate["name"], f"v{crate['version']}") in linked]


def all_notices() -> str:
    given: dict[str, str] = {}
    return "\n\n".join(notice(crate, given) for crate in shipped_crates())


def notice(crate: dict[str, Any], given: dict[str, str] | None = None) -> str:
    """`given` has the texts that came earlier, each with its crate. Most crates carry the very same Apache licence."""
    given, name = {} if given is None else given, f"{crate['name']} {crate['version']}"
    files = sorted(Path(crate["manifest_path"]).parent.rglob("*"))
    parts = [f"==== {name}: {crate['license']} ===="]
    for file in files:
        if file.name.upper().startswith(NOTICE_FILES) and file.is_file():
            terms, end, rest = file.read_text("utf-8").partition(END_OF_TERMS)
            words = " ".join(terms.split())
            same = f"{file.name} {'begins like' if end else 'is the same as'} {given.get(words)}, above."
            parts.append((same if words in given else terms + end) + rest)
            given.setdefault(words, f"{file.name} of {name}")
    return "\n\n".join(parts)


def _cargo(*arguments: str) -> str:
    return subprocess.check_output(["cargo", *arguments], cwd=ROOT, encoding="utf-8")
