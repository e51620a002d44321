"""Times a design for the second copy: `python bench/second_copy.py NODES buddy|grid|push SECONDS_ALLOWED_FOR_A_RUN`."""

import json
import os
import subprocess
import sys
import time

from local import BENCH, cluster

KNOBS = {"buddy": {"STRIPE_FROM": "99999"}, "grid": {"ONE_ROW": "2"}, "push": {"ONE_ROW": "9999"}}

nodes, design, allowed = sys.argv[1:]
os.environ.update({f"TREADLE_KNOB_{name}": value for name, value in KNOBS[design].items()})
print(nodes, design, end=": ", flush=True)
with cluster(int(nodes)) as address:
    for script in 3 * [["shuffle.py", "--address"]] + 2 * [["sparse_readers.py"]]:
        try:
            command = [sys.executable, BENCH / script[0], *script[1:], address]
            done = subprocess.run(command, capture_output=True, text=True, timeout=int(allowed))
        except subprocess.TimeoutExpired:
            print(f"not ended after {allowed} s", flush=True)
            break
        if done.returncode != 0:
            print("failed:", done.stdout[-200:], done.stderr[-200:], flush=True)
            break
        print(script[0][:6], json.loads(done.stdout.splitlines()[-1])["wall_s"], end=", ", flush=True)
        time.sleep(3)
print()
