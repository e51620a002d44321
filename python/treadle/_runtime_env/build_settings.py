"""Keeps a job's settings for its packages' builds, such as `--config-setting=licence=...`, out of command lines.

uv takes those settings on its own command line, and repeats them in the script that it gives to `python -c` for each
step of a build. Every user of the machine can read both. So uv is given only placeholders, and a `sitecustomize` module
starts each such script again with the true settings, from a variable.
"""

from __future__ import annotations

import json
import os
from pathlib import Path

from treadle._runtime_env.variables import as_entry

_FOR_ALL = ("-C", "--config-setting", "--config-settings")
_FOR_ONE_PACKAGE = ("--config-setting-package", "--config-settings-package")
_VARIABLE = "TREADLE_BUILD_SETTINGS"
_SITECUSTOMIZE = f"""
import json, os, sys

if sys.argv == ["-c"]:
    script = given = sys.orig_argv[-1]
    for placeholder, text in json.loads(os.environ[{_VARIABLE!r}]).items():
        script = script.replace(placeholder, json.dumps(text, ensure_ascii=False)[1:-1])
    if script != given:
        others = os.environ["PYTHONPATH"].partition(os.pathsep)[2]
        again = [*sys.orig_argv[:-1], "exec(__import__('os').environ.pop('TREADLE_BUILD_SCRIPT'))"]
        os.execve(sys.executable, again, {{**os.environ, "PYTHONPATH": others, "TREADLE_BUILD_SCRIPT": script}})
"""


class BuildSettings:
    """Divides the options of `uv pip install` into the `options` that are settings for builds, and the `others`.

    The settings have placeholders for their names and values.
    """

    def __init__(self, options: list[str]) -> None:
        self._placeholders: dict[str, str] = {}
        self.options: list[str] = []
        self.others: list[str] = []
        words = iter(options)
        for word in words:
            option, _, setting = word.partition("=")
            if word.startswith("-C"):
                option, setting = "-C", word[2:].removeprefix("=")
            if option in (*_FOR_ALL, *_FOR_ONE_PACKAGE):
                self.options += [option, self._hidden(setting or next(words, ""), option in _FOR_ONE_PACKAGE)]
            else:
                self.others.append(word)

    def prepare(self, scratch: Path, variables: dict[str, str]) -> dict[str, str]:
        """Returns the variables that uv needs besides these."""
        if not self._placeholders:
            return {}
        (folder := scratch / "build-settings").mkdir(parents=True)
        (folder / "sitecustomize.py").write_text(_SITECUSTOMIZE)
        return {
            _VARIABLE: json.dumps({placeholder: text for text, placeholder in self._placeholders.items()}),
            "PYTHONPATH": os.pathsep.join(filter(None, [as_entry(str(folder)), variables.get("PYTHONPATH")])),
        }

    def _hidden(self, setting: str, names_package: bool) -> str:
        package, colon, rest = setting.partition(":") if names_package else ("", "", setting)
        # uv strips each part, and makes a list of the values that have the same name.
        parts = (part.strip() for part in rest.split("=", 1))
        return package + colon + "=".join(self._placeholders.setdefault(part, os.urandom(16).hex()) for part in parts)
