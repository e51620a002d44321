"""Stands in for kubectl. A pod is a local process, and its manifest is a file in the folder that MOCK_PODS names."""

import json
import os
import re
import subprocess
import sys
from pathlib import Path


def create(folder: Path) -> None:
    pod = json.load(sys.stdin)
    name, [container] = pod["metadata"]["name"], pod["spec"]["containers"]
    assert pod["spec"]["restartPolicy"] == "Never" and not (folder / f"{name}.json").exists()
    # The paths of the pod's volumes do not exist here.
    variables = {it["name"]: it.get("value", "127.0.0.1") for it in container["env"]}
    variables = {key: value for key, value in variables.items() if not value.startswith("/")}
    words = [re.sub(r"\$\((\w+)\)", lambda it: variables[it[1]], word) for word in container["args"]]
    words = [word for word in words if not word.startswith("--dir")]
    command = ["sh", "-c", 'treadle "$@" --cpus=1; touch "$0"', str(folder / f"{name}.exited"), *words]
    subprocess.Popen(command, env=os.environ | variables)
    (folder / name).write_text(json.dumps(pod))
    (folder / name).rename(folder / f"{name}.json")


if __name__ == "__main__":
    pods = Path(os.environ["MOCK_PODS"])
    match sys.argv[1:]:
        case ["create", "--filename=-"]:
            create(pods)
        case ["delete", "pod", deleted, *_]:
            (pods / f"{deleted}.json").rename(pods / f"{deleted}.deleted")
        case ["get", "pods", "--output=json", "--selector", label]:
            phases = {
                it: "Succeeded" if it.with_suffix(".exited").exists() else "Running" for it in pods.glob("*.json")
            }
            items = [json.loads(file.read_text()) | {"status": {"phase": phase}} for file, phase in phases.items()]
            print(json.dumps({"items": [it for it in items if label in it["metadata"]["labels"]]}))
        case unknown:
            sys.exit(f"unknown command: {unknown}")
