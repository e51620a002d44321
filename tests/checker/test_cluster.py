"""The check's own handling of its nodes."""

import json
from dataclasses import replace

import psutil

from check import cluster


def test_a_drain_that_only_some_of_a_machines_nodes_finish_is_recorded(tmp_path, monkeypatch):
    monkeypatch.setattr(cluster, "_DRAIN_S", 1)
    monkeypatch.setattr(cluster.Cluster, "launch", lambda *_: None)
    with cluster.Cluster(tmp_path, 2, networked=False) as checked:
        machine = checked.nodes[0]
        machine.node, staying = psutil.Popen(["true"]), psutil.Popen(["sleep", "600"])
        machine.others = [replace(machine, node=staying, others=[])]
        machine.node.wait()
        checked.drain_node(machine, timeout_s=1)
        assert not staying.is_running()
    assert "The drain of n0 did not end" in json.loads((tmp_path / "nemesis.jsonl").read_text())["message"]
