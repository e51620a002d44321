"""Finds the files on this machine that requirements name, and describes their contents.

An environment is used again only if all that it was built from is the same, and it is built only from files that no
other user of the machine could have prepared. Both rules need this list.
"""

from __future__ import annotations

import hashlib
import json
import os
import re
import tomllib
import zipfile
from collections.abc import Iterable, Iterator, Mapping
from pathlib import Path
from typing import Any, Literal, NamedTuple
from urllib.parse import quote, unquote, urlsplit

Kind = Literal["package", "links", "index", "requirements", "settings"]

_KINDS_OF_OPTIONS: dict[Kind, str] = {
    "package": "-e --editable",
    "links": "-f --find-links",
    "index": "-i --index-url --extra-index-url --index --default-index",
    "requirements": "-r -c -b --requirement --requirements --constraint --constraints --override --overrides "
    "--build-constraint --build-constraints --exclude --excludes",
    "settings": "--config-file",
}
OPTIONS = {option: kind for kind, options in _KINDS_OF_OPTIONS.items() for option in options.split()}
# The variables through which uv also takes those options, each with what separates its values.
VARIABLES = {
    "--find-links": ("UV_FIND_LINKS", ","),
    "--index-url": ("UV_INDEX_URL", "\n"),
    "--default-index": ("UV_DEFAULT_INDEX", "\n"),
    "--extra-index-url": ("UV_EXTRA_INDEX_URL", " "),
    "--index": ("UV_INDEX", " "),
    "--constraints": ("UV_CONSTRAINT", " "),
    "--overrides": ("UV_OVERRIDE", " "),
    "--excludes": ("UV_EXCLUDE", " "),
    "--build-constraints": ("UV_BUILD_CONSTRAINT", " "),
    "--config-file": ("UV_CONFIG_FILE", "\n"),
}
# Requirements may name the worker's copy of the `working_dir` with this variable, as they do in Ray.
WORKING_DIR_VARIABLE = "RAY_RUNTIME_ENV_CREATE_WORKING_DIR"
_VARIABLE = r"\$\{(\w+)\}"
_ARCHIVES = (".whl", ".zip", ".gz", ".tgz", ".bz2", ".xz", ".zst", ".tar")
# Builds and other tools write these into a project, and they are no part of its source.
_BY_PRODUCTS = re.compile(r"build|(.*/)?(\.git|__pycache__|\.\w+_cache|[^/]*\.egg-info)")


class LocalFile(NamedTuple):
    path: Path
    kind: Kind

    def contents(self) -> list[tuple[str, str]]:
        """Returns the name and the digest of each file that uv would read. An index is known only by its place."""
        if self.kind == "index":
            return [(str(self.path), "")]
        return [(str(file.relative_to(self.path)), _digest_of(file)) for file in self._files()]

    def has_changed_since(self, time_ns: int) -> bool:
        return any(not file.exists() or file.stat().st_ctime_ns >= time_ns for file in self._files())

    def _files(self) -> list[Path]:
        if not os.access(self.path, os.R_OK):
            return []
        if not self.path.is_dir():
            return [self.path] if self.path.is_file() else []
        if self.kind == "links":
            return [file for file in sorted(self.path.iterdir()) if file.suffix in _ARCHIVES and file.is_file()]
        # A `git+file:` requirement installs a commit, and some builds take their version from the tags.
        git = self.path / ".git"
        commits = [git / "HEAD", git / "packed-refs", *sorted(git.glob("refs/[ht]*/**/*"))]
        return [*_source_files(self.path, self.path, above=()), *filter(os.path.isfile, commits)]

    def may_hide_files(self) -> bool:
        """Whether uv may read files for this one that `named_by` cannot find.

        Only a build shows where the dependencies of a `setup.py` are, for example. And a file that is not on this
        machine may be on the nodes.
        """
        if self.kind == "index" or not os.access(self.path, os.R_OK):
            return self.kind != "index"
        if self.path.suffix == ".whl" or (self.kind != "package" and self.path.suffix not in (".toml", ".py", ".cfg")):
            return False
        pyproject = self._pyproject()
        dynamic = pyproject.get("project", {"dynamic": ["dependencies"]}).get("dynamic", [])
        above = (LocalFile(folder, "package")._pyproject() for folder in (self.path, *self.path.parents))
        return (
            any(field.endswith("dependencies") for field in dynamic)
            or "poetry" in pyproject.get("tool", {})
            or any("workspace" in each.get("tool", {}).get("uv", {}) for each in above)
        )

    def variables_used(self) -> list[str]:
        """Lists the variables that uv would fill in as it reads this file."""
        return re.findall(_VARIABLE, "\n".join(self.statements()))

    def statements(self) -> list[str]:
        """Returns the lines of a requirements file, or the requirements of a wheel or a project."""
        return [*self._lines(), *self._dependencies()]

    def uv_sources(self) -> list[dict[str, Any]]:
        """Returns the entries of the table in which a project tells uv where its dependencies are."""
        table = self._pyproject().get("tool", {}).get("uv", {}).get("sources", {})
        return [source for entry in table.values() for source in (entry if isinstance(entry, list) else [entry])]

    def portable_lines(self, variables: Mapping[str, str], start: str) -> Iterator[str]:
        """Yields the lines of a requirements file, in a form that means the same outside that file's folder."""
        for line in _plain_text(self._lines()).splitlines():
            option, value = split_option(line.strip())
            if OPTIONS.get(option) in ("requirements", "links"):
                named = _named_in([f"{option} {value}"], variables, self.path.parent, start)
                line = next((f"{option} {in_statement(str(file.path))}" for file in named), line)
            yield line

    def _pyproject(self) -> dict[str, Any]:
        try:
            file = self.path if self.path.name == "pyproject.toml" else self.path / "pyproject.toml"
            return tomllib.loads(file.read_text("utf-8"))
        except (OSError, ValueError):
            return {}  # It is no project, or else uv will say what is wrong with it.

    def _lines(self) -> list[str]:
        is_readable = self.kind == "requirements" and os.access(self.path, os.R_OK) and self.path.is_file()
        return read_lines(self.path) if is_readable else []

    def _dependencies(self) -> list[str]:
        """Lists what a wheel or a project says that it needs, with any of its extras or for its build."""
        if self.path.suffix == ".whl":
            try:
                with zipfile.ZipFile(self.path) as wheel:
                    names = (name for name in wheel.namelist() if re.fullmatch(r"[^/]+\.dist-info/METADATA", name))
                    headers = re.split(r"\r?\n\r?\n", wheel.read(next(names, "")).decode(errors="replace"))[0]
            except (OSError, KeyError, zipfile.BadZipFile):
                return []  # uv will say what is wrong with it.
            return re.findall(r"^Requires-Dist:(.*)", headers, re.MULTILINE | re.IGNORECASE)
        project, build = (self._pyproject().get(table, {}) for table in ("project", "build-system"))
        extras = (line for lines in project.get("optional-dependencies", {}).values() for line in lines)
        return [*project.get("dependencies", []), *extras, *build.get("requires", [])]

    def _named_inside(self, variables: Mapping[str, str], start: str) -> Iterator[LocalFile]:
        yield from _named_in(self._lines(), variables, self.path.parent, start)
        if self.kind in ("package", "requirements"):
            folder = self.path if os.path.isdir(self.path) else self.path.parent
            yield from _named_in(self._dependencies(), {**variables, "PROJECT_ROOT": str(folder)}, folder, start)
            for source in self.uv_sources():
                if "path" in source:
                    yield LocalFile(Path(os.path.abspath(folder / source["path"])), "package")


def named_by(lines: Iterable[str], options: Iterable[str], variables: Mapping[str, str], start: str) -> list[LocalFile]:
    """Lists what the requirements, uv's options and its variables name, and whatever those files name in turn.

    `start` is the folder in which uv runs.
    """
    statements = [*lines, *(" ".join(statement) for statement in grouped(options))]
    for option, (name, separator) in VARIABLES.items():
        statements += [f"{option} {value}" for value in variables.get(name, "").split(separator) if value]
    found = list(dict.fromkeys(_named_in(statements, variables, Path(start), start)))
    for file in found:
        found += [inner for inner in file._named_inside(variables, start) if inner not in found]
    return found


def installed_from(site_folder: Path) -> list[LocalFile]:
    """Lists the local projects and archives from which uv says that it installed the packages in the folder."""
    urls = (json.loads(file.read_bytes())["url"] for file in sorted(site_folder.glob("*.dist-info/direct_url.json")))
    return [LocalFile(Path(unquote(urlsplit(url).path)), "package") for url in urls if url.startswith("file:")]


def grouped(options: Iterable[str]) -> list[list[str]]:
    """Groups a command line's words. An option that takes a path or a URL becomes a pair of its name and its value."""
    groups: list[list[str]] = []
    for word in options:
        option, value = split_option(word)
        if groups and len(groups[-1]) == 1 and groups[-1][0] in OPTIONS:
            groups[-1].append(word)
        else:
            groups.append([option, value] if option in OPTIONS and value else [word])
    return groups


def expanded(text: str, variables: Mapping[str, str]) -> str:
    """Replaces `${NAME}` as uv does in a requirements file."""
    return re.sub(_VARIABLE, lambda name: variables.get(name[1], name[0]), text)


def split_option(statement: str) -> tuple[str, str]:
    match = re.fullmatch(r"(--[\w-]+|-\w)[\s=]*(.*)", statement, re.DOTALL)
    return (match[1], match[2]) if match else ("", statement)


def in_statement(path: str) -> str:
    """Spells a path for a requirements file, where only a URL can hold a `#` that starts no comment."""
    if "#" not in path:
        return path
    return "file://" + quote(os.path.join(f"${{{WORKING_DIR_VARIABLE}}}", path), safe="/${}")


def read_lines(file: Path) -> list[str]:
    """Reads a requirements file in UTF-8, or in the encoding that its byte order mark names, as uv does."""
    contents = file.read_bytes()
    return contents.decode(json.detect_encoding(contents), "replace").splitlines()


def statements_in(lines: Iterable[str]) -> list[str]:
    return [line.strip() for line in _plain_text(lines).splitlines() if line.strip()]


def _plain_text(lines: Iterable[str]) -> str:
    """Joins the lines of a requirements file, without its comments and with each statement on one line."""
    return re.sub(r"(^|\s)#.*", r"\1", "\n".join(lines)).replace("\\\n", " ")


def _named_in(lines: Iterable[str], variables: Mapping[str, str], folder: Path, start: str) -> Iterator[LocalFile]:
    """Yields what the lines of a requirements file name. That file is in `folder`."""
    for statement in re.split(r"\n|\s+(?=--\w|-\w\s)", expanded(_plain_text(lines), variables)):
        option, value = split_option(statement.strip())
        kind = OPTIONS.get(option) if option else "package"
        if kind is None or (path := _path_in(value.strip("'\""), kind, is_certain=bool(option))) is None:
            continue
        # Only some kinds of path start at the file that names them. The others start where uv runs.
        is_beside = kind == "requirements" or (kind == "links" and (folder / path).exists())
        yield LocalFile(Path(os.path.abspath(Path(folder if is_beside else start, path))), kind)


def _path_in(value: str, kind: Kind, is_certain: bool) -> str | None:
    """Returns the local path in an option's value or in a requirement, which may also be a package's name or a URL."""
    if kind == "package":
        value = re.sub(r"^[\w.-]+\s*(\[.*?\])?\s*@\s*", "", value)
        value = re.sub(r"\s*(\[[^\]/]*\])?\s*(;.*)?$", "", value)
    elif kind == "index":
        value = re.sub(r"^[\w.-]+=", "", value)
    if url := re.match(r"file:(?://localhost|//)?([^#]*)|git\+file://([^#@]*)", value):
        return unquote(url[1] or url[2] or ".")
    is_path = is_certain or "/" in value or value.startswith(".") or value.endswith(_ARCHIVES)
    return os.path.expanduser(value) if value and is_path and "://" not in value else None


def _source_files(project: Path, folder: Path, above: tuple[Path, ...]) -> Iterator[Path]:
    if not os.access(folder, os.R_OK | os.X_OK):
        return
    real = folder.resolve()
    if real in above or (above and (folder / "pyvenv.cfg").exists()) or str(real) == os.environ.get("TREADLE_HOME"):
        return
    for path in sorted(folder.iterdir()):
        if path.is_file():
            yield path
        elif path.is_dir() and (
            not _BY_PRODUCTS.fullmatch(path.relative_to(project).as_posix()) or (path / "__init__.py").exists()
        ):
            yield from _source_files(project, path, (*above, real))


def _digest_of(file: Path) -> str:
    try:
        with file.open("rb") as opened:
            return hashlib.file_digest(opened, "sha256").hexdigest()
    except (FileNotFoundError, PermissionError):
        return ""  # A build cannot read it either.
