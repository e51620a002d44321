"""`treadle submit --retries` and `--id` while nodes are killed, drained, paused and cut off."""

import contextlib
import subprocess
from typing import NamedTuple

import psutil
import pytest

import treadle
from support import ON_RAY, eventually
from support.command import COMMAND, ask, attempt, past_job, run
from support.needs import need

pytestmark = pytest.mark.treadle_only("Treadle's own command line")

if not ON_RAY:
    from faultkit import Fleet

WITHIN_S = 60


class Start(NamedTuple):
    address: str
    pid: str
    run: str = ""


class Job:
    """A command that notes each of its starts, and ends when it is told to."""

    def __init__(self, folder, *options):
        self._starts, self._go = folder / "starts", folder / "go"
        self._starts.touch()
        script = f"""echo $TREADLE_ADDRESS $$ $TREADLE_RESUME >> {self._starts}
            until [ -e {self._go} ]; do sleep 0.05; done; echo the result"""
        self.arguments = ["--name=nightly", *options, "--", "sh", "-c", script]

    def submit(self, node, *options):
        return attempt("submit", "--address", node.address, *options, *self.arguments)

    def starts(self):
        return [Start(*line.split()) for line in self._starts.read_text().splitlines()]

    def await_life(self, number, fleet):
        """Returns the node that runs this life."""
        start = eventually(lambda: self.starts()[number - 1 :], WITHIN_S)[0]
        return next(node for node in fleet.members if node.address == start.address)

    def await_end_of_life(self, number):
        eventually(lambda: not is_running(int(self.starts()[number - 1].pid)), WITHIN_S)

    def finish(self, node):
        self._go.touch()
        eventually(lambda: listed(node)["outcome"] == "succeeded", WITHIN_S)


def is_running(pid):
    with contextlib.suppress(psutil.NoSuchProcess):
        return psutil.Process(pid).status() != psutil.STATUS_ZOMBIE


def listed(node):
    return past_job("nightly", "--address", node.address)


def test_a_job_outlives_a_killed_node_and_a_drained_one_with_no_client_and_is_listed_once(tmp_path):
    job = Job(tmp_path, "--retries=2", "--id=sales")
    with Fleet() as fleet:
        job_id = job.submit(fleet.start(4)[0], "--no-wait").stdout.strip()
        fleet.kill(job.await_life(1, fleet))
        assert job.submit(fleet.answering()[0], "--no-wait").stdout.strip() == job_id
        second = job.await_life(2, fleet)
        assert [row["job_id"] for row in ask("jobs", "--address", second.address)["jobs"]] == [job_id]
        attempt("drain", second.address, "--timeout=0", "--address", second.address)
        job.finish(third := job.await_life(3, fleet))
        [row] = ask("jobs", "--all", "--address", third.address)["jobs"]
        assert (row["job_id"], row["lives"], row["retries_left"]) == (job_id, 3, 0)
        assert [start.run for start in job.starts()] == ["sales"] * 3


def test_a_job_is_started_again_while_the_drain_that_has_ended_it_still_goes_on(tmp_path):
    job = Job(tmp_path, "--retries=1")
    with Fleet() as fleet, treadle.init(address=fleet.start(3)[0].address):
        [leaving] = fleet.start(resources="leaving=1")
        job.submit(leaving, "--no-wait")
        job.await_life(1, fleet)
        # A frozen worker holds the drain up.
        actor = treadle.remote(resources={"leaving": 1})(type("Idle", (), {})).remote()
        leaving.freeze_worker(treadle.get(actor.__ray_call__.remote(lambda _: psutil.Process().pid)))
        with subprocess.Popen([COMMAND, "drain", leaving.address, "--timeout=0", "--address", leaving.address]):
            try:
                job.finish(job.await_life(2, fleet))
            finally:
                leaving.thaw()


def test_submit_follows_the_next_life_which_has_the_folder_and_gives_up_after_the_last(tmp_path):
    (code := tmp_path / "code").mkdir()
    (code / "greeting").write_text("hello\n")
    job = Job(tmp_path, "--retries=1", f"--working-dir={code}")
    job.arguments[-1] = f"cat greeting; {job.arguments[-1]}"
    with Fleet() as fleet:
        command = [COMMAND, "submit", "--address", fleet.start(3)[0].address, *job.arguments]
        with subprocess.Popen(command, stdout=subprocess.PIPE, text=True) as client:
            for life in (1, 2):
                assert client.stdout.readline() == "hello\n"
                fleet.kill(job.await_life(life, fleet))
        assert (client.returncode, listed(*fleet.answering())["outcome"]) == (75, "lost")
        first, second = job.starts()
        assert first.run == second.run != ""


def test_a_paused_life_is_replaced_and_is_killed_when_it_wakes(tmp_path):
    job = Job(tmp_path, "--retries=3")
    with Fleet() as fleet:
        job.submit(fleet.start(3)[0], "--no-wait")
        (first := job.await_life(1, fleet)).freeze()
        second = job.await_life(2, fleet)
        first.thaw()
        job.await_end_of_life(1)
        job.finish(second)
        assert len(job.starts()) == listed(second)["lives"] == 2


RESUMED = """
import os, sys, time, treadle

@treadle.remote(resume=True)
def load(nth, folder):
    with open(f"{folder}/runs", "a") as runs:
        print(nth, file=runs)
    return bytes([nth]) * 500_000

with open(f"{sys.argv[1]}/starts", "a") as starts:
    starts.write(f"{os.environ['TREADLE_ADDRESS']} {os.getpid()}\\n")
treadle.init()
blocks = [load.remote(nth, sys.argv[1]) for nth in range(8)]
total = sum(block[0] for block in treadle.get(blocks))
# These return only once the driver has sent the last page of its ledger, and every node has had it.
for _ in range(2):
    treadle.get(treadle.remote(lambda: time.sleep(0.02)).remote())
treadle.available_resources()
print("total", total)
while not os.path.exists(f"{sys.argv[1]}/go"):
    time.sleep(0.05)
"""


@pytest.mark.parametrize("is_killed", [True, False], ids=["killed", "paused"])
def test_the_next_life_resumes_the_run(is_killed, tmp_path):
    job = Job(tmp_path)
    job.arguments = ["--name=nightly", "--retries=1", "python", "-c", RESUMED, tmp_path]
    with Fleet() as fleet:
        first, other, *_ = fleet.start(4)
        job.submit(first, "--no-wait")
        eventually(lambda: "total 28" in listed(other)["output"]["text"])
        fleet.kill(first) if is_killed else first.freeze()
        eventually(lambda: (it := listed(other))["lives"] == 2 and "total 28" in it["output"]["text"], WITHIN_S)
        first.thaw()
        job.await_end_of_life(1)
        job.finish(other)
        assert len((tmp_path / "runs").read_text().split()) == 8


def test_an_id_whose_node_is_silent_starts_nothing_until_its_job_is_stopped(tmp_path):
    job = Job(tmp_path, "--id=sales")
    with Fleet() as fleet:
        first, other, _ = fleet.start(3)
        job.submit(first, "--no-wait")
        job.await_life(1, fleet).freeze()
        eventually(lambda: listed(other)["outcome"] == "lost", WITHIN_S)
        refused = job.submit(other)
        assert (refused.returncode, len(job.starts())) == (75, 1) and "may be running" in refused.stderr
        run("stop", "sales", "--address", other.address)
        assert job.submit(other, "--no-wait").returncode == 0
        first.thaw()
        job.await_end_of_life(1)
        job.finish(other)
        assert [start.run for start in job.starts()] == ["", ""]


def test_only_the_larger_side_of_a_partition_starts_anything(tmp_path):
    need(True)
    job = Job(tmp_path, "--retries=3", "--id=sales")
    with Fleet(networked=True) as fleet:
        nodes = fleet.start(5)
        job.submit(nodes[0], "--no-wait")
        job.await_life(1, fleet)
        for lone in nodes[:2]:
            fleet.cut_off(lone)
        assert job.await_life(2, fleet) in nodes[2:]
        eventually(lambda: sum(row["state"] == "silent" for row in nodes[1].membership()) == 4, WITHIN_S)
        refused = attempt("submit", "--address", nodes[1].address, "--id=new", "true")
        assert refused.returncode == 75 and "cannot tell" in refused.stderr
        fleet.heal()
        job.await_end_of_life(1)
        job.finish(nodes[2])
        assert len(job.starts()) == 2
