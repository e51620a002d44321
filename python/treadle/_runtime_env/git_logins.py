"""Keeps the passwords and tokens in `git+https://` requirements out of command lines.

uv puts a repository's whole URL on git's command line, which every user of the machine can read. So the login is taken
out of the URL, and git is told to read it from variables. Where that cannot be done, uv is stopped first.
"""

from __future__ import annotations

import os
import re
import shlex
import shutil
from collections.abc import Iterable, Iterator, Mapping
from pathlib import Path
from urllib.parse import unquote

from treadle._runtime_env import local_files
from treadle._runtime_env.variables import as_entry

_URL = re.compile(r"git\+(?P<scheme>https?://)(?P<login>[^/\s]+)@(?P<host>[^/\s@]+)(?P<path>/[^\s@#?;]*)?")
_INCLUDES = re.compile(r"\s*(-r|--requirements?\b)")
_SETTINGS = "GIT_CONFIG_PARAMETERS"
# Both Python and `grep -E` read this pattern.
_LOGGED_LOGIN = "from Git: (https?://)[^/]*@(.*)"


def refusal(holder: object) -> PermissionError:
    return PermissionError(
        f"{holder} has a git URL with a login, which every user of the node would see. Leave the login out there, and "
        "give the URL with it among the runtime_env's own requirements."
    )


def guard(scratch: Path, log: Path, variables: Mapping[str, str]) -> dict[str, str]:
    """Returns the variables under which uv, if its output goes to `log`, never gives git a URL that has a login.

    Only uv sees the URLs in the packages that it downloads or builds. But it logs each URL, and then has git open or
    make a repository, before it puts the URL on a command line. So it gets a git that fails once a login is logged.
    """
    path = os.get_exec_path(variables)
    if (git := shutil.which("git", path=os.pathsep.join(path))) is None:
        return {}
    (folder := scratch / "guarded-git").mkdir(parents=True)
    check = [shutil.which("grep", path=os.pathsep.join([*path, os.defpath])) or "grep", "-qE", _LOGGED_LOGIN, str(log)]
    (folder / "git").write_text(f'#!/bin/sh\n{shlex.join(check)}\n[ $? = 1 ] && exec {shlex.quote(git)} "$@"\n')
    (folder / "git").chmod(0o700)
    return {
        "PATH": os.pathsep.join([as_entry(str(folder)), *path]),
        "RUST_LOG": ",".join(filter(None, [variables.get("RUST_LOG"), "uv_git::resolver=debug"])),
    }


def check_log(text: str) -> None:
    """Raises `PermissionError` if the `guard` has stopped uv."""
    if url := re.search(_LOGGED_LOGIN, text):
        raise refusal(f"a package that needs {url[1]}{url[2]}")


def has_login(line: str, variables: Mapping[str, str]) -> bool:
    return _URL.search(local_files.expanded(re.sub(r"(^|\s)#.*", "", line), variables)) is not None


def is_held_by(file: local_files.LocalFile, variables: Mapping[str, str]) -> bool:
    return any(has_login(line, variables) for line in file.statements())


def unfolded(
    lines: Iterable[str], variables: Mapping[str, str], start: str, above: tuple[local_files.LocalFile, ...] = ()
) -> Iterator[str]:
    """Replaces each `-r FILE` that leads to a login with that file's lines, so that the login can be `moved`."""
    for line in lines:
        files = local_files.named_by([line], [], variables, start) if _INCLUDES.match(line) else []
        if not any(is_held_by(file, variables) for file in files) or files[0].path.suffix == ".toml":
            yield line
        elif files[0] not in above:
            yield from unfolded(files[0].portable_lines(variables, start), variables, start, (*above, files[0]))


def moved(lines: list[str], variables: Mapping[str, str]) -> tuple[list[str], dict[str, str]]:
    """Returns the requirements without their logins, and the variables that give those logins to git."""
    added: dict[str, str] = {}
    resets, for_repositories, for_hosts = [], [], []

    def without_login(url: re.Match[str]) -> str:
        user, has_password, password = url["login"].partition(":")
        name, host, path = f"TREADLE_GIT_LOGIN_{len(added)}", url["scheme"] + url["host"], url["path"] or ""
        added[name] = f"username={unquote(user)}\npassword={unquote(password)}"
        helper = f'!f() {{ printf "%s\\n" "${name}"; }}; f'
        # The node's own helpers may know the password of a user that is only named.
        resets.append(
            f"credential.{host}.helper=" if has_password else f"credential.{host}{path}.username={unquote(user)}"
        )
        for_repositories.append(f"credential.{host}{path}.helper={helper}")
        # A repository's submodules and dependencies often need the same login.
        for_hosts.append(f"credential.{host}.helper={helper}")
        return f"git+{host}{path}"

    lines = [
        _URL.sub(without_login, local_files.expanded(line, variables)) if has_login(line, variables) else line
        for line in lines
    ]
    if added:
        quoted = ("'" + setting.replace("'", "'\\''") + "'" for setting in (*resets, *for_repositories, *for_hosts))
        added[_SETTINGS] = " ".join(filter(None, [variables.get(_SETTINGS), *quoted]))
    return lines, added
