# also: --resubmit
"""The first life of a job with `--id` and `--retries=5` exits with 0 while its node is cut off, and a second life starts. When the second's
node was drained or killed, however much later, no third started. docs/sharing.md: `--retries` "starts the command again on another node when
its node dies, is drained...", and a job has "the outcome of its latest life".
With `--resubmit` the second life fails, and it was the next job of that id that got none of its retries.
`--kill` kills the node. With `--control` the first life does not end by itself.

Cause: a replaced life's success is noted as the id's, and `next_step` in daemon/jobs/lives.rs retired on that note alone.
"""

import json, sys, tempfile, time
from pathlib import Path
import psutil
from faultkit import Fleet
from support import eventually
from support.command import attempt, run

with Fleet(networked=True) as fleet, tempfile.TemporaryDirectory() as folder:
    nodes, runs = fleet.start(4), Path(folder, "runs")
    runs.touch()
    lives = lambda: runs.read_text().split()
    script = (
        f"cd {folder}; echo $$ >> runs; n=$(wc -l < runs); until [ -s go$n ]; do sleep 0.05; done; exit $(cat go$n)"
    )
    submit = lambda node: run(
        "submit", "--no-wait", "--id=x", "--retries=5", "--address", node.address, "sh", "-c", script
    )
    job = lambda node: json.loads(attempt("jobs", "x", "--json", "--address", node.address).stdout or "{}")
    submit(nodes[0])
    eventually(lives)
    time.sleep(2)  # The others stand by.
    fleet.cut_off(nodes[0])
    if "--control" not in sys.argv:
        Path(folder, "go1").write_text("0")
    eventually(lambda: len(lives()) == 2, within_s=60)
    fleet.heal()
    time.sleep(10)
    if "--resubmit" in sys.argv:
        Path(folder, "go2").write_text("3")
        eventually(lambda: "No job is running" in run("jobs", "--address", nodes[1].address))
        submit(nodes[1])
        eventually(lambda: len(lives()) == 3)
        time.sleep(3)
    assert job(nodes[0])["outcome"] == "running"
    before, parents = len(lives()), [it.pid for it in psutil.Process(int(lives()[-1])).parents()]
    [host] = [it for it in nodes if it.pid in parents]
    fleet.kill(host) if "--kill" in sys.argv else host.drain()
    deadline = time.monotonic() + 45
    while (is_bug := len(lives()) == before) and time.monotonic() < deadline:
        time.sleep(0.1)
    found, count = job(nodes[0]), len(lives())
print(f"{'BUG' if is_bug else 'ok'}: the job is {found['outcome']}, and the command was started {count} times")
sys.exit(int(is_bug))
