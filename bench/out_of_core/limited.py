"""Runs a command, and all that it starts, under one limit on memory that includes the kernel's cache. It needs root.

Engines that start their own processes can be compared in this way. They spill to TMPDIR, which must be on a disk.

    python bench/out_of_core/limited.py --gib 7.7 python bench/repartition.py tables FOLDER
"""

import argparse
import subprocess
import sys

from rig import GIB, MemoryGroups


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--gib", type=float, required=True)
    parser.add_argument("command", nargs=argparse.REMAINDER)
    args = parser.parse_args()
    with MemoryGroups() as groups:
        with groups.new(int(args.gib * GIB)):
            command = subprocess.Popen(args.command)
        status = command.wait()
        print(f"The kernel killed {groups.kills_by_kernel()} processes for memory.", file=sys.stderr)
    return status


if __name__ == "__main__":
    sys.exit(main())
