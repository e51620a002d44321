# also: --unwatched
"""A script draws a salt and saves it in an SQLite file. Tasks hash ids with it, through a helper that reads the file once in each
worker. The driver is killed halfway, and the same script is started again under the run's name. Nothing is edited.

Reading a file that the run has written "bars all the later tasks of that worker" (docs/resume.md, R3), so that the run is "never a
mixture" (R1). Instead only each worker's first task runs again, and the others are adopted with the old salt.

`--control` opens the database with `mode=ro`. So does `--unwatched`, in which a task with `resume=False` is the first to read it.

Cause: `Classifier::effect_of` in crates/treadle-py/src/worker/effects/calls.rs calls `note_read` only for an open with no writing
flag. SQLite opens with `O_RDWR`, which is `WroteFile` for that one attempt and bars no other. For `--unwatched`,
worker/task/mod.rs calls `excuse_reads` for every task that is not watched, and not only for those that say `resume=True`.
"""

import json
import os
import subprocess
import sys
import tempfile
import traceback
from collections import Counter
from pathlib import Path

from faultkit import Fleet

UNWATCHED = "--unwatched" in sys.argv and "--control" not in sys.argv
HELPER = """
import contextlib, functools, sqlite3

@functools.cache
def salt():
    with contextlib.closing(sqlite3.connect(WHERE)) as database:
        return database.execute("select salt from settings").fetchone()[0]
""".replace(
    "WHERE", '"file:settings.db?mode=ro", uri=True' if UNWATCHED or "--control" in sys.argv else '"settings.db"'
)
SCRIPT = """
import contextlib, hashlib, json, os, signal, sqlite3, sys, time, treadle
import lookups

@treadle.remote
def pseudonyms(part):
    salt = lookups.salt()
    return salt, [hashlib.sha256(f"{salt} {user}".encode()).hexdigest() for user in range(2000)]

@treadle.remote(resume=False)
def check(part):
    time.sleep(0.1)
    assert lookups.salt()

treadle.init(resume="pseudonyms")
with contextlib.closing(sqlite3.connect("settings.db")) as database:
    database.executescript(f"drop table if exists settings; create table settings as select '{os.urandom(4).hex()}' as salt")
treadle.get([check.remote(part) for part in range(CHECKS)])
parts = [pseudonyms.remote(part) for part in range(100)]
treadle.get(parts)
if sys.argv[1] == "killed":
    time.sleep(2)  # The list of finished tasks is sent in the background.
    os.kill(os.getpid(), signal.SIGKILL)
parts += [pseudonyms.remote(part) for part in range(100, 200)]
print(json.dumps([salt for salt, _ in treadle.get(parts)]))
""".replace("CHECKS", "40" if UNWATCHED else "0")


def main():
    with Fleet() as fleet, tempfile.TemporaryDirectory() as folder:
        node, _ = fleet.start(2)
        Path(folder, "lookups.py").write_text(HELPER)
        Path(folder, "night.py").write_text(SCRIPT)
        variables = os.environ | {"TREADLE_ADDRESS": node.address}
        for fate, status in ("killed", -9), ("spared", 0):
            command = [sys.executable, "night.py", fate]
            done = subprocess.run(command, cwd=folder, env=variables, capture_output=True, text=True, timeout=80)
            assert done.returncode == status, done
    salts = Counter(json.loads(done.stdout))
    return len(salts) > 1 and f"the resumed run's 200 parts have two salts: {dict(salts)}"


if __name__ == "__main__":
    try:
        problem = main()
    except Exception:
        traceback.print_exc()
        print("the set-up failed")
        sys.exit(2)
    print(f"BUG: {problem}" if problem else "ok: all parts have one salt")
    sys.exit(1 if problem else 0)
