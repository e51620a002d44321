"""`treadle scale --kubernetes deploy/kubernetes/scaled-pod.yaml`, the command that docs/scaling.md gives, sends kubectl a Pod
that Kubernetes refuses. The manifest's `defaultMode: 0440`, which kubectl reads as the number 288, arrives as the string "0440".
So no Pod is ever made, and the cluster never grows. Any manifest with a file mode in octal, as Kubernetes's own documents write
it, fails in the same way, and a node needs such a mode since it refuses a key that everyone can read.

O12: "The scaler keeps within --min and --max". The mock of kubectl here checks the Pod against Kubernetes's schema, as the API server
does. `--control` writes the mode as 288.

Cause: `BackEnd::kubernetes` in crates/treadle-node/src/cli/scale/back_ends.rs reads the manifest as YAML 1.2, in which 0440 is a string,
and passes it on as JSON. kubectl reads YAML 1.1. Merge keys (`<<`) and `yes` and `no` differ in the same way.
"""

import os
import re
import subprocess
import sys
import tempfile
import time
import traceback
from pathlib import Path

import kubernetes_validate
import yaml

import treadle

KUBECTL = """#!/bin/sh
case $1 in
get) echo '{"items": []}' ;;
create) cat > "$0.part" && mv "$0.part" "$0.pod" ;;
esac
"""


def main(folder):
    text = (Path(treadle.__file__).parents[2] / "deploy/kubernetes/scaled-pod.yaml").read_text()
    if "--control" in sys.argv:
        text = re.sub(r"defaultMode: 0(\d+)", lambda mode: f"defaultMode: {int(mode[1], 8)}", text)
    version = kubernetes_validate.utils.latest_version()
    kubernetes_validate.validate(yaml.safe_load(text), version, strict=True)
    (folder / "pod.yaml").write_text(text)
    (folder / "kubectl").write_text(KUBECTL)
    (folder / "kubectl").chmod(0o755)
    subprocess.run(["treadle", "up", "--cpus=1", "--object-store-memory=64MiB"], check=True, capture_output=True)
    scaler = subprocess.Popen(
        ["treadle", "scale", "--min=2", "--max=2", "--cpus=4", f"--kubernetes={folder}/pod.yaml"],
        env=os.environ | {"PATH": f"{folder}:{os.environ['PATH']}"},
        stdout=subprocess.DEVNULL,
    )
    try:
        deadline = time.monotonic() + 60
        while not (folder / "kubectl.pod").exists():
            assert time.monotonic() < deadline and scaler.poll() is None, "the scaler started no Pod"
            time.sleep(0.1)
    finally:
        scaler.kill()
    try:
        kubernetes_validate.validate(yaml.safe_load((folder / "kubectl.pod").read_text()), version, strict=True)
    except kubernetes_validate.ValidationError as error:
        return (
            1,
            f"BUG: the manifest is valid, but the scaler's Pod is not: {'.'.join(map(str, error.path))}: {error.message}",
        )
    return 0, "ok: the scaler's Pod is valid"


with tempfile.TemporaryDirectory() as name:
    try:
        status, verdict = main(Path(name))
    except Exception:
        traceback.print_exc()
        status, verdict = 2, "the set-up failed"
    finally:
        subprocess.run(["treadle", "down"], capture_output=True)
print(verdict)
sys.exit(status)
