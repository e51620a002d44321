"""Makes packages that uv can install with no network."""

import zipfile
from pathlib import Path

from support.signals import Gate

# The build backend of `slow_project`. It runs in an empty environment, so it repeats what `Gate.hold` does.
_BACKEND = """
import json, os, shutil, time

def build_wheel(wheel_directory, config_settings=None, metadata_directory=None):
    with open({gate!r} + ".settings", "w") as settings:
        json.dump(config_settings, settings)
    with open({gate!r}, "a") as arrivals:
        print(os.getpid(), file=arrivals)
    while not os.path.exists({opened!r}):
        time.sleep(0.01)
    return os.path.basename(shutil.copy({wheel!r}, wheel_directory))
"""

# The build backend of `source_project`.
_SOURCE_BACKEND = """
import os, zipfile

def build(wheel_directory, files):
    with zipfile.ZipFile(os.path.join(wheel_directory, {wheel!r}), "w") as archive:
        for path, content in ({metadata!r} | files).items():
            archive.writestr(path, content)
    return {wheel!r}

def build_wheel(wheel_directory, config_settings=None, metadata_directory=None):
    return build(wheel_directory, {{"{name}.py": open("src/{name}.py").read()}})

def build_editable(wheel_directory, config_settings=None, metadata_directory=None):
    return build(wheel_directory, {{"{name}.pth": os.path.abspath("src")}})
"""


def install(folder: Path, name: str, version: str, module: str | None = None) -> None:
    """Lays a package out in `folder`, as an installer would."""
    for path, content in _files(name, version, module or name, "").items():
        (folder / path).parent.mkdir(parents=True, exist_ok=True)
        (folder / path).write_text(content)


def wheel(folder: Path, name: str, version: str, *, requires: str = "", ballast: int = 0) -> str:
    """Makes a wheel whose one module has `__version__`, and returns the wheel's path."""
    folder.mkdir(parents=True, exist_ok=True)
    path = folder / f"{name}-{version}-py3-none-any.whl"
    with zipfile.ZipFile(path, "w", zipfile.ZIP_DEFLATED) as archive:
        for inside, content in _files(name, version, name, requires, ballast).items():
            archive.writestr(inside, content)
    return str(path)


def slow_project(folder: Path, name: str, gate: Gate) -> str:
    """Makes a source project of version 1.0, each build of which waits at `gate`. Returns the project's path.

    A build writes the settings that it was given beside the gate, in a file that ends in `.settings`.
    """
    made, opened = wheel(folder / "made", name, "1.0"), str(gate.path.with_suffix(".open"))
    (folder / "backend.py").write_text(_BACKEND.format(gate=str(gate.path), opened=opened, wheel=made))
    return _with_pyproject(folder, name)


def source_project(folder: Path, name: str, source: str, *, requires: str = "") -> str:
    """Makes or rewrites a source project of version 1.0, whose one module is in `src`. Returns the project's path.

    Only a build shows what it `requires`, as with a `setup.py`.
    """
    (folder / "src").mkdir(parents=True, exist_ok=True)
    (folder / f"src/{name}.py").write_text(source)
    metadata = {path: text for path, text in _files(name, "1.0", name, requires).items() if ".dist-info/" in path}
    metadata[f"{name}-1.0.dist-info/RECORD"] = ""
    backend = _SOURCE_BACKEND.format(name=name, wheel=f"{name}-1.0-py3-none-any.whl", metadata=metadata)
    (folder / "backend.py").write_text(backend)
    return _with_pyproject(folder, name, 'dynamic = ["dependencies"]\n' if requires else "")


def _with_pyproject(folder: Path, name: str, more: str = "") -> str:
    (folder / "pyproject.toml").write_text(
        f'[project]\nname = "{name}"\nversion = "1.0"\n{more}'
        '[build-system]\nrequires = []\nbuild-backend = "backend"\nbackend-path = ["."]\n'
    )
    return str(folder)


def _files(name: str, version: str, module: str, requires: str, ballast: int = 0) -> dict[str, str]:
    metadata = f"{name}-{version}.dist-info"
    dependency = f"Requires-Dist: {requires}\n" if requires else ""
    files = {
        f"{module}/__init__.py": f"__version__ = {version!r}\ndef main(): print(__version__)\n",
        f"{module}/ballast": "x" * ballast,
        f"{metadata}/METADATA": f"Metadata-Version: 2.1\nName: {name}\nVersion: {version}\n{dependency}",
        f"{metadata}/WHEEL": "Wheel-Version: 1.0\nRoot-Is-Purelib: true\nTag: py3-none-any\n",
        f"{metadata}/entry_points.txt": f"[console_scripts]\n{name}-version = {module}:main\n",
    }
    return files | {f"{metadata}/RECORD": "".join(f"{path},,\n" for path in [*files, f"{metadata}/RECORD"])}
