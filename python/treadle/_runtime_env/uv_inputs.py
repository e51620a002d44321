"""Works out all that uv is given for one build, and all that it may read.

Left to itself, uv looks for settings and workspaces in every folder above a project, which includes /tmp. It must read
only what the job, the node's user or root controls, and its command line, which every user can see, must hold only uv's
own words. A value that the job chose goes in a variable or among the requirements, or else its option is refused.
"""

from __future__ import annotations

import hashlib
import json
import os
import re
import sys
from pathlib import Path

from treadle._runtime_env import git_logins, local_files
from treadle._runtime_env.build_settings import BuildSettings
from treadle._runtime_env.local_files import WORKING_DIR_VARIABLE
from treadle._runtime_env.places import Places
from treadle._runtime_env.requirements import Requirements
from treadle._runtime_env.variables import as_entry

_SETTINGS_FILES = ("uv.toml", "pyproject.toml")
# uv, and the programs that it starts, read settings and cached packages from these folders.
_FOLDER_VARIABLES = ("HOME", "XDG_CONFIG_HOME", "XDG_CONFIG_DIRS", "UV_CACHE_DIR")
_LONG_NAMES = {"-i": "--index-url", "-f": "--find-links", "-c": "--constraints", "-b": "--build-constraints"}
_LONG_NAMES |= {name: f"{name}s" for name in ("--constraint", "--build-constraint", "--override", "--exclude")}
_LONG_NAMES |= {"-r": "--requirements", "--requirement": "--requirements", "-e": "--editable"}
# These are the options that a requirements file can hold too, each with its name there.
_IN_REQUIREMENTS = {"--requirements": "-r", "--constraints": "-c", "--editable": "-e", "--find-links": "-f"}
# The values of these options are words of uv's own.
_WITH_FIXED_CHOICES = {"--index-strategy", "--keyring-provider", "--resolution", "--prerelease", "--fork-strategy"}
_WITH_FIXED_CHOICES |= {"--link-mode", "--torch-backend", "--python-version", "--python-platform", "--tls-ca-store"}
_WITH_FIXED_CHOICES |= {"--color"}
# In an empty environment, to do one of these for every package installs the same as to do it for some.
_FOR_EVERY_PACKAGE = {
    "--reinstall-package": "--reinstall",
    "--refresh-package": "--refresh",
    "--upgrade-package": "--upgrade",
    "--no-editable-package": "--no-editable",
    "-P": "--upgrade",
}
# Each of these variables takes a list of an option's values, with spaces between them.
_LIST_VARIABLES = {
    "--allow-insecure-host": "UV_INSECURE_HOST",
    "--trusted-host": "UV_INSECURE_HOST",
    "--no-sources-package": "UV_NO_SOURCES_PACKAGE",
}
_SINGLE_VARIABLES = {"--exclude-newer": "UV_EXCLUDE_NEWER", "--cache-dir": "UV_CACHE_DIR", "--cert": "SSL_CERT_FILE"}
# uv has no variable for these, so they go in a file of settings. Each takes a name, or a name and `=` and a value.
_LIST_SETTINGS = {"--no-build-isolation-package"}
_TABLE_SETTINGS = {"--exclude-newer-package", "--prerelease-package"}
_FLAG = re.compile(r"--[a-z-]+|-[qvn]")
_FLAG_NAMES = {"-U": "--upgrade", "--force-reinstall": "--reinstall"}
# An environment outlives the folder that it was built from, so it gets a copy of a project and never a link to it.
_EDITABLE = re.compile(r"^\s*(-e|--editable)[\s=]*(?=[./$~]|file:)")


class UvInputs:
    """Relative paths start at the current folder. `working_dir_digest` is set if that is a copy of a `working_dir`.

    Raises `PermissionError` if the requirements name a file that another user of this machine could have prepared, or
    if that user would see a login or an option's value.
    """

    def __init__(self, requirements: Requirements, working_dir_digest: str | None, places: Places) -> None:
        self._requirements, self._working_dir_digest, self._places = requirements, working_dir_digest, places
        self._folder = Path.cwd()
        self._variables = {**os.environ, WORKING_DIR_VARIABLE: str(self._folder), "UV_NO_EDITABLE": "1"}
        options = [each.replace(f"${{{WORKING_DIR_VARIABLE}}}", str(self._folder)) for each in requirements.options]
        self._files = local_files.named_by(requirements.lines, options, self._variables, str(self._folder))
        self.lines = [_EDITABLE.sub("", line) for line in requirements.lines]
        self._build_settings = BuildSettings(options)
        self.install_options = list(self._build_settings.options)
        self._settings: dict[str, list[str]] = {}
        self._take_names(self._take_places(self._take_binary_choices(self._build_settings.others)))
        self._check_files()
        self._hide_git_logins()
        self.common_options, self._settings_files = self._choose_settings()

    def digest(self) -> str:
        """Returns a digest of everything on this machine that decides what the environment will hold."""
        python = sys.executable, sys.version
        # The files are not synced to disk, so an environment from before a loss of power may be damaged.
        boot = Path("/proc/sys/kernel/random/boot_id").read_text()
        settings = sorted((name, value) for name, value in os.environ.items() if name.startswith("UV_"))
        lines = [local_files.expanded(line, os.environ) for line in self._requirements.lines]
        settings += [(name, os.environ.get(name, "")) for file in self._files for name in file.variables_used()]
        # Builds write into a copy, which the digest of its archive describes as it was sent.
        local = [self._working_dir_digest if self._is_shipped(file.path) else file.contents() for file in self._files]
        # Settings may hold paths that start at their file.
        local += [
            self._working_dir_digest if self._is_shipped(file) else [(str(file), file.read_text(errors="replace"))]
            for file in self._settings_files
        ]
        described = [python, boot, settings, local, lines, self._requirements.options, self._requirements.check]
        return hashlib.sha256(json.dumps(described).encode()).hexdigest()[:32]

    def covers(self, file: local_files.LocalFile) -> bool:
        """Whether `digest` changes with the file."""
        return file in self._files or self._is_shipped(file.path)

    def prepare(self, scratch: Path) -> dict[str, str]:
        """Makes ready to run uv, and returns its variables. The folder `scratch` is removed after the build."""
        if self._working_dir_digest is not None:
            for name in _SETTINGS_FILES:  # uv looks no further up than the first of each that it finds.
                (self._folder.parent / name).touch()
        variables = dict(self._variables)
        for name in variables.keys() & _FOLDER_VARIABLES:
            if any(self._places.weak_spot_of_named(folder or ".") for folder in variables[name].split(os.pathsep)):
                variables[name] = str(scratch)
        # Unless the operator has named a cache for uv, its downloads go with the build, so that they cannot pile up. uv
        # knows a local package by its path and its time, so that cache must not have such packages either.
        if "UV_CACHE_DIR" not in variables or any(file.kind in ("package", "links") for file in self._files):
            variables["UV_CACHE_DIR"] = as_entry(str(scratch))
        if self._settings:
            variables["XDG_CONFIG_DIRS"] = self._write_settings(scratch / "settings", variables)
        return variables | self._build_settings.prepare(scratch, variables)

    def _write_settings(self, folder: Path, variables: dict[str, str]) -> str:
        """Poses as the system's settings, which uv merges with the user's and the project's. It reads only one such."""
        systems = [*(variables.get("XDG_CONFIG_DIRS") or "/etc/xdg").split(os.pathsep), "/etc"]
        is_unread = "--no-config" in self.install_options or variables.keys() & {"UV_CONFIG_FILE", "UV_NO_CONFIG"}
        if is_unread or any(os.path.isfile(f"{each}/uv/uv.toml") for each in systems):
            raise _would_be_seen(f"of the option '{next(iter(self._settings))}'")
        (folder / "uv").mkdir(parents=True)
        (folder / "uv/uv.toml").write_text("".join(_as_setting(*each) for each in self._settings.items()))
        return as_entry(str(folder))

    def _take_places(self, options: list[str]) -> list[str]:
        """Moves URLs and paths to variables or the requirements, and returns the other options."""
        moved: dict[str, list[str]] = {}
        others: list[str] = []
        groups = local_files.grouped(options)
        for group in groups:
            group[0] = _LONG_NAMES.get(group[0], group[0])
        # All of an option's values go the same way, which keeps them in order.
        with_url = {group[0] for group in groups if "://" in group[-1]}
        in_variables = with_url | {
            option
            for option, (_, separator) in local_files.VARIABLES.items()
            if not any(group[0] == option and separator in group[-1] for group in groups)
        }
        for group in groups:
            option = group[0]
            if option in in_variables and option in local_files.VARIABLES and len(group) == 2:
                moved.setdefault(option, []).append(group[1])
            elif option in _IN_REQUIREMENTS and len(group) == 2:
                self.lines.append(_EDITABLE.sub("", f"{_IN_REQUIREMENTS[option]} {group[1]}"))
            elif "://" in option and not option.startswith("-") and not (others and others[-1] in _LIST_VARIABLES):
                self.lines.append(option)
            else:
                others += group
        for option, values in moved.items():
            name, separator = local_files.VARIABLES[option]
            self._variables[name] = separator.join(values)
        if "--index-url" in moved:  # The node's variable would otherwise override the job's option.
            self._variables.pop("UV_DEFAULT_INDEX", None)
        return others

    def _take_names(self, options: list[str]) -> None:
        """Adds the options that are only uv's own words to `install_options`, and moves or refuses the rest."""
        listed: dict[str, list[str]] = {}
        option, words = "", (word for given in options for word in _spelt_out(given))
        for word in words:
            previous, (option, _, value) = option, word.partition("=")
            if option in _WITH_FIXED_CHOICES:
                self.install_options.append(f"{option}={value or next(words, '')}")
            elif option in _LIST_VARIABLES:
                listed.setdefault(_LIST_VARIABLES[option], []).append(value or next(words, ""))
            elif option in _LIST_SETTINGS | _TABLE_SETTINGS:
                self._settings.setdefault(option, []).append(value or next(words, ""))
            elif option in _SINGLE_VARIABLES:
                self._variables[_SINGLE_VARIABLES[option]] = value or next(words, "")
            elif option in _FOR_EVERY_PACKAGE and re.fullmatch(r"[\w.-]+", value or next(words, "")):
                self._add_flag(_FOR_EVERY_PACKAGE[option])
            elif _FLAG.fullmatch(word) and option not in _FOR_EVERY_PACKAGE:
                self._add_flag(word)
            else:
                place = f"of the option '{option}'" if word.startswith("-") else f"after the option '{previous}'"
                raise _would_be_seen(place)
        self._variables |= {name: " ".join(values) for name, values in listed.items()}

    def _add_flag(self, flag: str) -> None:
        if flag not in self.install_options or not flag.startswith("--"):  # Only `-v` and `-q` may be repeated.
            self.install_options.append(flag)

    def _take_binary_choices(self, options: list[str]) -> list[str]:
        """Moves `--no-binary` and `--only-binary` to the requirements, and returns the other options."""
        chosen: dict[str, list[str]] = {"--no-binary": [], "--only-binary": []}
        others, words = [], iter(options)
        for word in words:
            option, _, value = word.partition("=")
            if option not in chosen:
                others.append(word)
                continue
            for name in (value or next(words, "")).split(","):
                chosen[option] = [] if name == ":none:" else [*chosen[option], name]
        self.lines += [f"{option} {name}" for option, names in chosen.items() for name in names]
        return others

    def _hide_git_logins(self) -> None:
        start = str(self._folder)
        lines = [_EDITABLE.sub("", line) for line in git_logins.unfolded(self.lines, self._variables, start)]
        self.lines, logins = git_logins.moved(lines, self._variables)
        self._variables |= logins
        for file in local_files.named_by(self.lines, self.install_options, self._variables, start):
            sources = [] if "--no-sources" in self.install_options else file.uv_sources()
            urls = (f"git+{source.get('git')}" for source in sources)
            if git_logins.is_held_by(file, self._variables) or any(git_logins.has_login(url, {}) for url in urls):
                raise git_logins.refusal(file.path)

    def _check_files(self) -> None:
        for file in self._files:
            if spot := self._places.weak_spot_of_named(str(file.path)):
                raise PermissionError(_unsafe(file.path, spot))
            is_project = (file.kind == "package" and file.path.is_dir()) or file.path.name == "pyproject.toml"
            if is_project and not self._is_shipped(file.path) and (spot := self._weak_spot_above(file.path.parent)):
                # A workspace further up could send the project's dependencies elsewhere.
                if file.uv_sources():
                    raise PermissionError(_unsafe(file.path, spot))
                self._add_flag("--no-sources")

    def _choose_settings(self) -> tuple[list[str], list[Path]]:
        """Returns the options that say where uv looks for a project's settings, and the files that it will find."""
        if self._working_dir_digest is not None:
            return [], settings_in([self._folder])
        if self._weak_spot_above(self._folder) is None:
            return [], settings_in([self._folder, *self._folder.parents])
        own = self._folder / "uv.toml"
        if own.is_file() and self._places.weak_spot_of_named(str(own)) is None:
            self._variables.setdefault("UV_CONFIG_FILE", str(own))
            return ["--project=/"], [own]
        return ["--project=/"], []

    def _weak_spot_above(self, folder: Path) -> str | None:
        """Returns where another user could leave settings that uv would find from `folder`."""
        files = (each / name for each in (folder, *folder.parents) for name in _SETTINGS_FILES)
        return next(filter(None, (self._places.weak_spot_of_named(str(file)) for file in files)), None)

    def _is_shipped(self, path: Path) -> bool:
        return self._working_dir_digest is not None and path.is_relative_to(self._folder)


def _spelt_out(word: str) -> list[str]:
    """Splits a word such as `-qU` or `-Pname`, and gives each flag one name, since uv refuses a repeated flag."""
    words = [word]
    if word != "-" and (short := re.fullmatch(r"-([qvnU]*)(?:(P)=?(.*))?", word)):
        words = [*(f"-{letter}" for letter in short[1] + (short[2] or "")), *filter(None, [short[3]])]
    return [_FLAG_NAMES.get(each, each) for each in words]


def settings_in(folders: list[Path]) -> list[Path]:
    files = [folder / name for folder in folders for name in _SETTINGS_FILES if os.access(folder / name, os.R_OK)]
    return [file for file in files if file.name == "uv.toml" or b"tool.uv" in file.read_bytes()]


def _would_be_seen(place: str) -> PermissionError:
    return PermissionError(
        f"every user of the node would see the value {place}. Set it in a uv.toml in the working_dir, or, "
        "if it is a requirement, list it among the packages."
    )


def _as_setting(option: str, values: list[str]) -> str:
    """A string in JSON is one in TOML too."""
    pairs = (f"{json.dumps(name)} = {json.dumps(value)}" for name, _, value in (each.partition("=") for each in values))
    return f"{option[2:]} = " + (json.dumps(values) if option in _LIST_SETTINGS else f"{{{', '.join(pairs)}}}") + "\n"


def _unsafe(path: Path, spot: str) -> str:
    return f"another user can change {spot}, on which {path} depends. Move it, or send it in the working_dir."
