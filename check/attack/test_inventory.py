"""Lists every socket that serves, and every file and folder that is made, while each library runs.

A library's release may open a port or leave rows in /tmp. Add a line here only once it is safe without the key.
"""

import os
import re
import subprocess
from collections import Counter
from pathlib import Path

import pytest

from support.isolation import ISOLATED, OFFLINE

ENVIRONMENTS = {
    ".venv": ["core", "joblib", "dask"],
    ".venv-libraries": ["daft", "modin"],
    ".venv-ray": ["ray_data", "tune", "train"],
}
SOCKETS = {
    "TCP 127.0.0.1": 2,  # The node's links, and its dashboard.
    "UDP 127.0.0.1": 1,  # Heartbeats.
    "UNIX-STREAM node.sock": 1,  # The links of the node's own processes.
    "UNIX treadle-machine": 1,  # Only a name, by which the nodes of one machine tell themselves apart.
}
# Each of these must be made private, or inside a folder that was.
PRIVATE_PATHS = [
    r"home",
    r"home/\w+\.draft",  # A node's announcement to local programs.
    r"home/node-[\w-]+(/(node\.key|node\.log|output\.log))?",
    r"home/node-[\w-]+/spill(/.*)?",
    r"home/node-[\w-]+/treadle-code(/.*)?",  # Jobs' code, and their scratch files.
    r"output/(.*/)?\.treadle-\w+/.*",  # What a write stages.
    r"tmp/treadle-train-\w+(/.*)?",  # What Tune and Train stage in the driver.
    r"tmp/treadle-data-\w+(/.*)?",  # Ray Data's logs.
    r"tmp/checkpoint-\w+(/model)?",  # The program's own.
    r"tmp/\w{8}",  # Python tries whether it can write there.
    r"/dev/shm/sem\.\w+",  # The locks of `multiprocessing`.
]
STRACE = ["strace", "--follow-forks", "--seccomp-bpf", "--successful-only", "--decode-fds=all"]
# In one shared file, strace would split the calls that overlap, and list them even if they fail.
STRACE += ["--output-separately", "--absolute-timestamps=unix,us"]
STRACE += ["--trace=bind,listen,open,openat,openat2,creat,mkdir,mkdirat,mknod,mknodat"]


def sockets_in(trace: str) -> Counter[str]:
    """A stream serves only once it listens. The kernel alone speaks on a netlink socket."""
    served = re.findall(r"(?:listen|bind(?!\(\d+<(?:TCP|UNIX-STREAM|NETLINK)))\(\d+<([\w-]+)(.*)", trace)
    known = re.compile(r"127\.0\.0\.1|node\.sock|treadle-machine")
    return Counter(f"{kind} {[*known.findall(rest), rest][0]}" for kind, rest in served)


def modes_of_paths_in(trace: str, folder: Path) -> dict[Path, int]:
    """Returns the mode with which each path was first made."""
    modes: dict[Path, int] = {}
    for line in re.findall(r"^.*(?: (?:mkdir|mknod|creat)\w*\(|O_CREAT).*$", trace, re.MULTILINE):
        [(base, name)] = re.findall(r'\((?:\w+<([^>]*)>, )?"([^"]*)"', line)
        [mode] = re.findall(r"[ =|](0[0-7]{2,})[,) ]", line)
        path = Path(base or folder / "cwd", name)
        modes.setdefault(path.relative_to(folder) if path.is_relative_to(folder) else path, int(mode, 8))
    return modes


def is_allowed(path: Path, modes: dict[Path, int]) -> bool:
    if any(re.fullmatch(pattern, str(path)) for pattern in PRIVATE_PATHS):
        return any(modes.get(it, 0o777) & 0o077 == 0 for it in (path, *path.parents))
    # Daft's writers reach their scratch folder through a descriptor.
    return path.is_relative_to("output") or path.is_relative_to("/proc/self/fd")


@pytest.mark.parametrize(("venv", "library"), [(venv, it) for venv, names in ENVIRONMENTS.items() for it in names])
def test_a_library_opens_only_what_is_listed(venv: str, library: str, scratch: Path) -> None:
    for name in ("cwd", "tmp", "user"):
        (scratch / name).mkdir()
    places = {"HOME": f"{scratch}/user", "TMPDIR": f"{scratch}/tmp", "TREADLE_HOME": f"{scratch}/home"}
    python, program = Path(__file__).parents[2] / venv / "bin/python", Path(__file__).with_name("library_runs.py")
    subprocess.run(
        [*ISOLATED, *STRACE, f"--output={scratch}/trace", python, program, library, scratch / "output"],
        cwd=scratch / "cwd",
        env=os.environ | OFFLINE | places | {"PYTHONDONTWRITEBYTECODE": "1"},
        check=True,
    )
    trace = "\n".join(sorted(line for it in scratch.glob("trace.*") for line in it.read_text().splitlines()))
    modes = modes_of_paths_in(trace, scratch)
    assert sockets_in(trace) == SOCKETS
    assert Path("home") in modes and [path for path in modes if not is_allowed(path, modes)] == []
