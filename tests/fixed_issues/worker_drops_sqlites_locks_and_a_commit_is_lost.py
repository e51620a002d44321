"""Two actors of a submitted job share a SQLite database in WAL mode, in the job's folder. One has a transaction open across two
calls. The other must wait for it or be refused. Instead both commit, and a confirmed row is gone. The job succeeds with a wrong
answer (L1: a program acts as in Ray). With `--control` the database is outside the job's copy.

Cause: since d10bdad3 `show_writes` opens and closes each file of the copy that is mapped for writing, here `db-shm`. Closing any
descriptor of a file drops all of the process's POSIX locks on it. A regression: 9677b56d and 9896d031 do not have it.
"""

import subprocess
import sys

from faultkit import Fleet
from support.command import COMMAND

PROGRAM = """
import sqlite3, sys, treadle

@treadle.remote(num_cpus=0)
class Client:
    def __init__(self, path):
        self.db = sqlite3.connect(path, isolation_level=None, timeout=1)
        self.db.execute("pragma journal_mode=wal")

    def run(self, *statements):
        try:
            return [self.db.execute(it).fetchall() for it in statements][-1]
        except sqlite3.OperationalError as error:
            assert "locked" in str(error), error

def run(client, *statements):
    return treadle.get(client.run.remote(*statements))

a, confirmed = Client.remote(sys.argv[1]), []
run(a, "create table t(x)", "begin immediate", "insert into t values ('a')")
b = Client.remote(sys.argv[1])
if run(b, "insert into t values ('b')") is not None:
    confirmed.append("b")
if run(a, "commit") is not None:
    confirmed.append("a")
print("rows", "".join(sorted(confirmed)), "".join(x for x, in run(Client.remote(sys.argv[1]), "select x from t order by x")) or "-")
"""

with Fleet(cpus=2) as fleet:
    (project := fleet.folder / "project").mkdir()
    (project / "data").touch()
    path = fleet.folder / "db" if "--control" in sys.argv else "db"
    command = [COMMAND, "submit", "--address", fleet.start()[0].address, "--working-dir", project, "--discard-files"]
    done = subprocess.run([*command, "--", "python", "-c", PROGRAM, path], capture_output=True, text=True, timeout=90)
assert done.returncode == 0, done.stderr
confirmed, found = done.stdout.split()[-2:]
print(
    f"BUG: the rows {confirmed} were committed, and the table has {found}"
    if confirmed != found
    else "ok: each committed row is there"
)
sys.exit(int(confirmed != found))
