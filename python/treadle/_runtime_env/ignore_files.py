"""Reads the lines of a `.gitignore` as git does.

A line is matched against a path itself, and never against the folders that hold it. The caller judges those first, and
does not enter one that is left out.
"""

from __future__ import annotations

import re
import string
from collections.abc import Iterable
from typing import NamedTuple

_TOKEN = re.compile(
    r"(?P<folders>(?<![^/])\*\*+/)|(?P<all>(?<![^/])\*\*+$)|(?P<any>\*+)|(?P<one>\?)"
    r"|\[(?P<negated>[!^]?+)(?P<members>]?+(?:\[:\w+:]|\\.|[^]\\])*+)]|(?P<unfinished>\[|\\$)|\\?(?P<literal>.)",
    re.DOTALL,
)
_MEMBER = re.compile(r"\[:(\w+):]|\\?(.)(?:-\\?(.))?", re.DOTALL)
_WILDCARDS = {"folders": "(?:[^/]+/)*", "all": ".+", "any": "[^/]*", "one": "[^/]", "unfinished": "(?!)"}
_GRAPHIC = string.ascii_letters + string.digits + string.punctuation
_CLASSES = {
    "alnum": string.ascii_letters + string.digits,
    "alpha": string.ascii_letters,
    "blank": " \t",
    "cntrl": "".join(map(chr, [*range(32), 127])),
    "digit": string.digits,
    "graph": _GRAPHIC,
    "lower": string.ascii_lowercase,
    "print": _GRAPHIC + " ",
    "punct": string.punctuation,
    "space": string.whitespace,
    "upper": string.ascii_uppercase,
    "xdigit": string.hexdigits,
}


class _Line(NamedTuple):
    pattern: re.Pattern[str]
    leaves_out: bool
    is_for_folders: bool


class IgnoreFile:
    def __init__(self, lines: Iterable[str]) -> None:
        self._lines = [_parse(line) for line in lines if line and not line.startswith("#")]

    def leaves_out(self, path: str, is_folder: bool) -> bool | None:
        """Returns what the last line that names this relative path says, or None if no line does."""
        for line in reversed(self._lines):
            if (is_folder or not line.is_for_folders) and line.pattern.fullmatch(path):
                return line.leaves_out
        return None


def _parse(line: str) -> _Line:
    text = re.sub(r"(\\.)| +$", r"\1", line).removeprefix("!")
    glob = text.removesuffix("/")
    pattern = "".join(map(_translate, _TOKEN.finditer(glob.removeprefix("/") if "/" in glob else f"**/{glob}")))
    return _Line(re.compile(pattern, re.DOTALL), not line.startswith("!"), text.endswith("/"))


def _translate(token: re.Match[str]) -> str:
    if token.lastgroup in _WILDCARDS:
        return _WILDCARDS[token.lastgroup]
    if token.lastgroup == "literal":
        return re.escape(token["literal"])
    members = "".join(
        re.escape(_CLASSES.get(name, first)) + (f"-{re.escape(last)}" if last > first else "")
        for name, first, last in _MEMBER.findall(token["members"])
    )
    return f"(?!/)[{'^' if token['negated'] else ''}{members}]" if members else "(?!)"
