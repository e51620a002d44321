"""A real Prometheus finds every node, scrapes it, and raises the alarm when one is lost."""

import json
import os
import re
import signal
import subprocess
from urllib.parse import quote

import pytest

import treadle
from support import eventually
from support.command import alive, run, up
from support.ports import free_ports
from support.processes import is_gone
from support.tools import DEPLOY, check, fetch, running, tool

pytestmark = [pytest.mark.treadle_only("Treadle's own metrics"), pytest.mark.usefixtures("down")]

ALERTS = DEPLOY / "prometheus" / "alerts.yml"


def test_each_alert_fires_when_it_should():
    check("promtool", "check", "rules", "--lint-fatal", ALERTS)
    check("promtool", "test", "rules", ALERTS.with_name("alerts.test.yml"))


def test_metrics_carry_no_names_and_have_all_that_the_alerts_use():
    [node] = alive(up("--resources=secret=1"))
    treadle.init(node["address"])
    treadle.wait([treadle.remote(lambda: 1 / 0).options(name="secret").remote()])
    samples = [line for line in fetch(node["metrics_url"])[1].splitlines() if not line.startswith("#")]
    label = r'le="[\d.+Inf]+"|job_id="[\da-f]{24}"'
    assert all(re.fullmatch(rf"treadle_[a-z_]+(\{{({label})\}})? [\d.e-]+", sample) for sample in samples), samples
    assert "treadle_tasks_failed_total 1" in samples
    assert set(re.findall(r"treadle_\w+", ALERTS.read_text())) <= {re.match(r"\w+", sample)[0] for sample in samples}


def test_prometheus_is_told_to_ask_three_of_four_nodes():
    up("--nodes=4")
    assert len(set(re.findall(r"\S+/targets", run("prometheus")))) == 3


def test_prometheus_finds_every_node_through_any_and_notices_a_death(tmp_path):
    address = up("--nodes=4")
    config, listen = tmp_path / "prometheus.yml", f"127.0.0.1:{free_ports(1)}"
    hurry = "global: {scrape_interval: 500ms, evaluation_interval: 500ms}"
    config.write_text(f"{hurry}\nrule_files: [{ALERTS}]\n{run('prometheus').replace('15s', '1s')}")
    first_asked = next(
        node for node in alive() if node["metrics_url"].replace("metrics", "targets") in config.read_text()
    )

    def query(expression):
        status, body = fetch(f"http://{listen}/api/v1/query?query={quote(expression)}")
        results = json.loads(body)["data"]["result"] if status == 200 else []
        return {result["metric"].get("instance"): float(result["value"][1]) for result in results}

    options = [f"--config.file={config}", f"--storage.tsdb.path={tmp_path}/data", f"--web.listen-address={listen}"]
    with running(tool("prometheus"), *options, stderr=subprocess.DEVNULL):
        with treadle.init(address):
            treadle.get([treadle.remote(lambda: 0).remote() for _ in range(50)])
        eventually(lambda: query("up") == {node["address"]: 1 for node in alive()}, within_s=60)
        eventually(lambda: query("sum(treadle_tasks_finished_total)") == {None: 50})
        assert query("ALERTS{alertstate='firing'}") == {}
        eventually(lambda: query("count(count_over_time(treadle_workers[1m]) > 1)") == {None: 4})

        os.kill(first_asked["pid"], signal.SIGKILL)
        eventually(lambda: is_gone(first_asked["pid"]))
        newcomer = up("--join=auto")
        eventually(lambda: query("ALERTS{alertname='TreadleNodeLost', alertstate='firing'}"))
        eventually(lambda: query("up").get(newcomer) == 1, within_s=60)
