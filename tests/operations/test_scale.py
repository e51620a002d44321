"""`treadle scale` with the user's commands, and with a mock of kubectl. test_deploy.py runs it under Slurm."""

import os
import subprocess
import sys

import pytest

import treadle
from support import MIB, eventually, mock_kubectl
from support.command import COMMAND, ask, refusal, run, up
from support.signals import Gate, Log
from support.tasks import Keeper
from support.tools import DEPLOY, PATH, running

pytestmark = [pytest.mark.treadle_only("Treadle's own command"), pytest.mark.usefixtures("down")]


def scaler(address, *options, **popen_options):
    options = (f"--address={address}", "--cpus=1", "--grow-after=0", *options)
    return running(COMMAND, "scale", *options, **popen_options)


def size(address):
    return sum(node["state"] != "dead" for node in ask("status", "--brief", f"--address={address}")["nodes"])


def test_a_cluster_grows_with_its_queue_and_another_scaler_shrinks_it_with_nothing_lost(tmp_path):
    address, gate = up("--nodes=2"), Gate(tmp_path / "gate")
    started, stopped = Log(tmp_path / "started"), Log(tmp_path / "stopped")
    start = f"--start=echo $TREADLE_MACHINE_NAME >>{started.path}; {COMMAND} node --cpus=1 --join=$TREADLE_JOIN &"
    options = "--min=2", "--max=4", start, f"--stop=echo $TREADLE_MACHINE_NAME >>{stopped.path}"

    @treadle.remote(max_retries=0, copies=1)
    def make(number):
        gate.hold()
        return bytes([number]) * MIB

    with treadle.init(address):
        refs = [make.remote(number) for number in range(12)]
        with scaler(address, *options):
            gate.wait_for(4)
        gate.open()
        treadle.wait(refs, num_returns=len(refs), fetch_local=False)
        with scaler(address, *options, "--shrink-after=0"):
            assert sorted(stopped.wait_for(2)) == sorted(started.lines())
        eventually(lambda: size(address) == 2)
        assert treadle.get(refs) == [bytes([number]) * MIB for number in range(12)]


def test_actors_that_no_node_can_run_get_pods_and_exactly_the_idle_pod_is_deleted(tmp_path, monkeypatch):
    (tmp_path / "kubectl").write_text(f'#!/bin/sh\nexec {sys.executable} -I {mock_kubectl.__file__} "$@"')
    (tmp_path / "kubectl").chmod(0o755)
    run("key", tmp_path / "key")
    monkeypatch.setenv("TREADLE_KEY_FILE", str(tmp_path / "key"))
    monkeypatch.setenv("XDG_STATE_HOME", str(tmp_path))
    environment = os.environ | {"PATH": f"{tmp_path}:{PATH}", "MOCK_PODS": str(tmp_path)}
    address = run("up", "--cpus=0").splitlines()[-1]
    options = "--max=3", f"--kubernetes={DEPLOY}/kubernetes/scaled-pod.yaml"
    with treadle.init(address):
        actors = [Keeper.options(num_cpus=1).remote() for _ in range(2)]
        with scaler(address, *options, env=environment):
            pods = treadle.get([it.call.remote(lambda _: os.environ["TREADLE_MACHINE_NAME"]) for it in actors])
        (first, ended), (last, kept) = sorted(zip(pods, actors, strict=True))
        treadle.kill(ended)
        with scaler(address, *options, "--shrink-after=0", env=environment):
            eventually((tmp_path / f"{first}.deleted").exists)
        eventually((tmp_path / f"{first}.exited").exists)
        assert [file.stem for file in tmp_path.glob("*.json")] == [last]
        assert treadle.get(kept.add.remote(1)) == 1


def test_a_start_that_fails_is_reported_and_the_scaler_goes_on():
    options = "--min=2", "--max=2", "--start=exit 7", "--stop=true"
    with scaler(up(), *options, stderr=subprocess.PIPE, text=True) as process:
        assert "failed: exit status: 7" in process.stderr.readline()
        assert process.poll() is None


def test_bad_options_are_refused_before_anything_is_started(tmp_path):
    def refused(*options):
        return refusal("scale", "--cpus=1", "--max=2", *options)

    (tmp_path / "set.yaml").write_text("kind: StatefulSet")
    assert "--slurm" in refused()
    assert "--stop" in refused("--start=true")
    assert "more than --max" in refused("--min=3", "--start=true", "--stop=true")
    assert "small letters" in refused("--pool=a b", "--start=true", "--stop=true")
    assert "No such file" in refused(f"--slurm={tmp_path}/missing")
    assert "not the manifest of one Pod" in refused(f"--kubernetes={tmp_path}/set.yaml")
