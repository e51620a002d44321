"""`treadle submit --id` and `--stop-on-signal`, on a cluster that has no faults."""

import signal
import subprocess
from concurrent.futures import ThreadPoolExecutor

import pytest

from faultkit import Fleet
from support import eventually
from support.command import COMMAND, alive, ask, attempt, past_job, refusal, run, up

pytestmark = [pytest.mark.treadle_only("Treadle's own command line"), pytest.mark.usefixtures("down")]


def test_submissions_of_one_id_through_every_node_at_once_run_one_job(tmp_path):
    addresses = [node["address"] for node in alive(up("--nodes=4"))]
    script = f"echo >> {tmp_path}/starts; until [ -e {tmp_path}/go ]; do sleep 0.05; done; echo the result"

    def submit(address, *options):
        return run("submit", "--id=sales", "--address", address, *options, "--", "sh", "-c", script)

    with ThreadPoolExecutor(9) as pool:
        try:
            waiting = pool.submit(submit, addresses[0])
            ids = set(pool.map(lambda address: submit(address, "--no-wait"), addresses * 2))
        finally:
            (tmp_path / "go").touch()
    assert waiting.result() == submit(addresses[1]) == "the result\n"
    assert (tmp_path / "starts").read_text() == "\n"
    [job] = ask("jobs", "--all")["jobs"]
    assert (ids, job["submission_id"]) == ({f"{job['job_id']}\n"}, "sales")


def test_an_id_runs_again_until_it_has_succeeded(monkeypatch):
    up()
    assert attempt("submit", "--id=sales", "--", "sh", "-c", "exit 3").returncode == 3
    run("submit", "--id=sales", "--no-wait", "--", "sleep", "1000")
    run("stop", "sales")
    assert len(run("submit", "--id=sales", "--", "seq", "100000").split()) == 100_000
    again = attempt("submit", "--id=sales", "--", "false")
    assert again.returncode == 0 and "already succeeded" in again.stderr and "yours was not run" in again.stderr
    assert [job["outcome"] for job in ask("jobs", "--all")["jobs"]] == ["failed", "stopped", "succeeded"]
    monkeypatch.setenv("TREADLE_USER", "someone-else")
    assert "another user's job" in refusal("submit", "--id=sales", "true")


@pytest.mark.parametrize(
    "options", [["--id="], [f"--id={'x' * 201}"], ["--id=a\nb"], ["--retries=101"], ["--stop-on-signal", "--no-wait"]]
)
def test_bad_options_are_refused(options):
    assert options[0].partition("=")[0] in refusal("submit", *options, "true")


@pytest.mark.parametrize("retries", [0, 2])
def test_a_signal_to_submit_stops_its_job_if_it_was_asked_to(retries, tmp_path):
    up("--nodes=2")
    options = ["--name=nightly", "--stop-on-signal", f"--retries={retries}"]
    with subprocess.Popen([COMMAND, "submit", *options, "sh", "-c", f"touch {tmp_path}/began; sleep 1000"]) as client:
        eventually((tmp_path / "began").exists)
        client.send_signal(signal.SIGTERM)
    assert client.returncode == 143
    assert (past_job("nightly")["outcome"], past_job("nightly")["lives"]) == ("stopped", 1)


def test_a_signal_stops_the_job_from_a_machine_with_no_node(tmp_path):
    with Fleet() as fleet:
        address = ["--address", fleet.start()[0].address]
        script = f"touch {tmp_path}/began; sleep 1000"
        command = [COMMAND, "submit", *address, "--name=nightly", "--stop-on-signal", "sh", "-c", script]
        with subprocess.Popen(command, env=fleet.remote_environment()) as client:
            eventually((tmp_path / "began").exists)
            client.send_signal(signal.SIGTERM)
        assert (client.returncode, past_job("nightly", *address)["outcome"]) == (143, "stopped")
