"""On blocks whose types, nulls and columns differ, each adapter gives what the library's own engine does.

Where that engine fails, or answers otherwise than for the same rows in one schema, Treadle may also raise or be right.
Ray Data must then do so, since its engine would split a group.
"""

import json
import os
import re
import subprocess
import tempfile
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

import pytest

from support.isolation import ISOLATED, OFFLINE
from support.needs import need

SCRIPT = Path(__file__).with_name("unlike_blocks.py")
VENVS = {"ray_data": ".venv-ray", "dask": ".venv", "daft": ".venv-libraries", "modin": ".venv-libraries"}
ONLY_LOOPBACK = OFFLINE | {"RAY_ENABLE_WINDOWS_OR_OSX_CLUSTER": "0"}


def outcomes(library: str, engine: str, *arguments: str) -> dict[tuple[str, str], Any]:
    command = [*ISOLATED, str(SCRIPT.parents[2] / VENVS[library] / "bin/python"), str(SCRIPT), library, engine]
    with tempfile.TemporaryDirectory(dir="/tmp") as home:
        variables = os.environ | ONLY_LOOPBACK | dict.fromkeys(("HOME", "RAY_TMPDIR", "TREADLE_HOME"), home)
        printed = subprocess.check_output([*command, *arguments], env=variables, text=True)
    lines = (json.loads(it.partition(":")[2]) for it in printed.splitlines() if it.startswith("outcome:"))
    return {(blocks, query): outcome for blocks, query, outcome in lines}


@pytest.mark.timeout(3600)
@pytest.mark.parametrize("first_seed", [0, 10, 20])
@pytest.mark.parametrize("library", VENVS)
def test_an_adapter_computes_what_its_engine_does(library: str, first_seed: int) -> None:
    need(networked=True)
    with ThreadPoolExecutor() as threads:
        own, *ours = threads.map(
            lambda engine: outcomes(library, engine, str(first_seed), str(first_seed + 9)), ["own", "1", "3"]
        )
    queries = [query for blocks, query in own if blocks == "unlike"]
    assert any(type(own["unlike", it]) is list for it in queries)
    problems = []
    for nodes, found in zip((1, 3), ours, strict=True):
        for query in queries:
            right = own["alike", re.sub("apart|on disk", "batched", query)]
            theirs, outcome = own["unlike", query], found["unlike", query]
            if theirs != right or type(theirs) is str:
                is_good = outcome == right or type(outcome) is str or (outcome == theirs and library != "ray_data")
            else:
                # On several nodes, Data itself may give each block to a map of its own.
                apart = own["unlike", query.replace("batched", "apart")] if nodes > 1 else theirs
                is_good = outcome == theirs or (type(outcome) is str and apart != right)
            if not is_good:
                problems.append(f"{query} on {nodes}: {outcome!s:.200}, for {theirs!s:.200} (alike: {right!s:.200})")
    assert not problems, "\n".join(problems)
