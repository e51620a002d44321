"""A task requires a wheel whose metadata names a local project. The project is edited, and the same job asks for the
same requirements again. The second task must run the new code. The control also names the project as a requirement.
"""

import sys
import tempfile
import traceback
from pathlib import Path

import treadle
from support import wheels
from support.fleets import connected_fleet

CONTROL = "--control" in sys.argv


def version():
    return __import__("weft").__version__


def main():
    with tempfile.TemporaryDirectory() as folder, connected_fleet(1):
        project, seen = Path(folder, "project"), []
        named = f"weft @ file://{project}"
        app = wheels.wheel(Path(folder, "wheels"), "app", "1.0", requires=named)
        runtime_env = {"pip": ["--no-index", app, *([named] if CONTROL else [])]}
        for written in ("1.0", "2.0"):
            wheels.source_project(project, "weft", f"__version__ = {written!r}")
            seen.append(treadle.get(treadle.remote(version).options(runtime_env=runtime_env).remote(), timeout=40))
    assert seen[0] == "1.0"
    return seen[1] != "2.0" and f"after the edit to 2.0, a task ran version {seen[1]}"


if __name__ == "__main__":
    try:
        problem = main()
    except Exception:
        traceback.print_exc()
        print("the set-up failed")
        sys.exit(2)
    print(f"BUG: {problem}" if problem else "ok: the task ran the edited code")
    sys.exit(1 if problem else 0)
