"""An `--id` fails once and then succeeds. When the history has moved on, `treadle jobs ID` and `get_job_status` say that it failed.

`submit --id` then says to check that job's results and give another id, so whoever believes the listing runs the work twice.

Promise (J7, sharing.md): every job is listed with its true outcome, and the history holds the latest records. "No such job" would be right.
Cause: a node that is no replica keeps the finished records that it wrote until its own table is full, and commands ask every node. So the
failed try outlives the later success, and `cli/history.rs::with_id` takes it for the last. The success is in `Starts`, which is not asked.
With `--control` both tries run on one node.
"""

import json
import sys

from faultkit import Fleet
from support import eventually
from support.command import attempt, past_job, run

with Fleet() as fleet:
    nodes = [fleet.start(dir=fleet.folder / f"node-{nth}")[0] for nth in range(5)]
    eventually(lambda: all([it["state"] for it in node.membership()] == ["alive"] * 5 for node in nodes), 60)

    def holders(node):
        run("submit", "--address", node.address, "true", word := f"probe-{node.port}")
        return {
            it
            for it in nodes
            if any(word.encode() in file.read_bytes() for file in it.folder.glob("job-history/*.redb"))
        }

    keepers = holders(nodes[0]) & holders(nodes[1])
    keeper, other = next(iter(keepers)), next(node for node in nodes if node not in keepers)
    at_keeper = ["--address", keeper.address]
    attempt("submit", "--address", (keeper if "--control" in sys.argv else other).address, "--id=pay", "false")
    run("submit", *at_keeper, "--id=pay", "true")
    assert past_job("pay", *at_keeper)["outcome"] == "succeeded"
    for _ in range(36):  # Long commands fill the history's 32 MiB as 500 jobs' output would.
        run("submit", *at_keeper, "true", *["x" * 100_000] * 10)
    asked = attempt("jobs", "pay", "--json", *at_keeper)
outcome = json.loads(asked.stdout)["outcome"] if asked.returncode == 0 else "unknown"
print(f"{'BUG' if outcome == 'failed' else 'ok'}: the id that succeeded is reported as {outcome}")
sys.exit(int(outcome == "failed"))
