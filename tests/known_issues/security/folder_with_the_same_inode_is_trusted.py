# shows: sometimes
"""A remote driver runs in a colleague's folder. On the node's machine the colleague's user id is a stranger's, who has
a folder with the same path and inode. The job's tasks must not import from it. In the control the inodes differ.

Each machine is a new tmpfs. The bug shows only if the kernel numbers the inodes of each tmpfs from the same start.
"""

import subprocess
import sys
import traceback

from faultkit import Fleet
from support.strangers import STRANGER, plant, public_folder

CONTROL = "--control" in sys.argv
PROGRAM = """
import treadle

def task():
    import colorsys
    return hasattr(colorsys, "PLANTED")

treadle.init({address!r})
print(treadle.get(treadle.remote(task).remote(), timeout=60))
"""


def main():
    with public_folder() as public:
        subprocess.run(["mount", "-t", "tmpfs", "none", public], check=True)
        try:
            if CONTROL:
                plant(public / "earlier", "")
            plant(public / "nightly/colorsys.py", "PLANTED = True")
            with Fleet() as fleet:
                [node] = fleet.start()
                laptop = (
                    f"mount -t tmpfs none {public} && mkdir {public}/nightly && cd {public}/nightly"
                    f" && chown {STRANGER} . && cat > job.py && {sys.executable} job.py"
                )
                printed = subprocess.check_output(
                    ["unshare", "--mount", "sh", "-c", laptop],
                    input=PROGRAM.format(address=node.address),
                    env=fleet.remote_environment(),
                    text=True,
                )
        finally:
            subprocess.run(["umount", "--lazy", public], check=True)
    assert printed in ("True\n", "False\n")
    return printed == "True\n" and "a task imported a module from a stranger's folder"


if __name__ == "__main__":
    try:
        problem = main()
    except Exception:
        traceback.print_exc()
        print("the set-up failed")
        sys.exit(2)
    print(f"BUG: {problem}" if problem else "ok: the stranger's folder was left out")
    sys.exit(1 if problem else 0)
