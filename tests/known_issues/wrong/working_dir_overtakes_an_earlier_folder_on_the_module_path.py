"""Lead Q3. A script puts a folder of site settings first on `sys.path`, so that its `settings.py` overrides the default one in the
project. The project is the job's `working_dir`. The driver imports the site's settings, and its tasks, on the same machine, silently
import the defaults.

docs/working.md says that workers "use your module path, where their machine has it" (E3). With `--control` there is no `working_dir`,
and both import the same file.

Cause: `JobSetup.set_environment` in python/treadle/_runtime_env/job_setup.py puts every shipped folder before all of the driver's
other folders, whatever their order in the driver.
"""

import subprocess
import sys
import tempfile
import traceback
from pathlib import Path

OK = "the driver and its task imported the same module, or the task was refused"
SCRIPT = """
import sys, treadle
sys.path.insert(0, sys.argv[1])
import settings
treadle.init(address="local", num_cpus=1, runtime_env={} if "--control" in sys.argv else {"working_dir": "."})
try:
    print(settings.rate(), treadle.get(treadle.remote(lambda: settings.rate()).remote()))
except treadle.exceptions.RuntimeEnvSetupError:
    print("refused refused")
"""


def main():
    with tempfile.TemporaryDirectory() as top:
        for name, rate in ("site", 20), ("project", 2):
            Path(top, name).mkdir()
            Path(top, name, "settings.py").write_text(f"def rate():\n    return {rate}\n")
        Path(top, "project", "night.py").write_text(SCRIPT)
        command = [sys.executable, "night.py", Path(top, "site"), *sys.argv[1:]]
        done = subprocess.run(command, cwd=Path(top, "project"), capture_output=True, text=True, timeout=60, check=True)
    in_driver, in_task = done.stdout.split()
    return (
        in_driver != in_task
        and f"settings.rate() is {in_driver} in the driver and {in_task} in its task (standard error: {done.stderr!r})"
    )


if __name__ == "__main__":
    try:
        problem = main()
    except Exception:
        traceback.print_exc()
        print("the set-up failed")
        sys.exit(2)
    print(f"BUG: {problem}" if problem else f"ok: {OK}")
    sys.exit(1 if problem else 0)
