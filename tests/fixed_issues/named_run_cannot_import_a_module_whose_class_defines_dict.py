"""A named run's task cannot import a module that has an instance of a class which defines `__dict__`, as a method or as a proxy's property
that raises. `--control` gives the method another name.

Naming a run must not change what it gives (R1). REGRESSION of 3c1a90db: 9677b56d and 9896d031 pass.
Cause: `own_globals._contents` runs that descriptor, and `_Loader.exec_module` lets the survey's errors escape.
"""

import sys, tempfile
from pathlib import Path
from faultkit import Fleet
from support.runs import named_run

MODULE = f"""
class Settings:
    def {"as_dict" if "--control" in sys.argv else "__dict__"}(self):
        return dict(rate=1)
SETTINGS = Settings()
"""
SCRIPT = """
try:
    treadle.get(treadle.remote(lambda: bool(__import__("settings"))).remote())
except AttributeError as error:
    print(str(error).splitlines()[-1])
"""
with Fleet() as fleet, tempfile.TemporaryDirectory() as folder:
    [node] = fleet.start(1, cpus=1)
    Path(folder, "settings.py").write_text(MODULE)
    with named_run(node.address, Path(folder)) as run:
        problem = run.live(SCRIPT).stdout.strip()
print(f"BUG: the import raised {problem}" if problem else "ok: the module was imported")
sys.exit(bool(problem))
