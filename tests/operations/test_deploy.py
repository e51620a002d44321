"""Tests the files in deploy/. The Slurm script runs under Slurm.

The others are validated, and their commands are run.
"""

import contextlib
import os
import re
import subprocess

import numpy
import pytest
import yaml

import treadle
from support import eventually
from support.command import COMMAND, alive, ask, run
from support.ports import free_ports
from support.strangers import STRANGER, public_folder
from support.tools import DEPLOY, PATH, check, running, tool

pytestmark = [pytest.mark.treadle_only("Treadle's own files"), pytest.mark.usefixtures("down")]

UNIT = DEPLOY / "systemd" / "treadle.service"
MANIFEST = DEPLOY / "kubernetes" / "treadle.yaml"

SLURM_CONF = """
ClusterName=test
SlurmctldHost=localhost
AuthType=auth/none
CredType=cred/none
ProctrackType=proctrack/linuxproc
MpiDefault=none
SelectType=select/cons_tres
SlurmdParameters=config_overrides
SchedulerParameters=batch_sched_delay=0
StateSaveLocation={folder}
SlurmctldPidFile={folder}/controller.pid
SlurmdSpoolDir={folder}/%n
SlurmdPidFile={folder}/%n.pid
NodeName=m[1-3] NodeHostname=localhost Port=[7001-7003] CPUs=2 RealMemory=8192
PartitionName=all Nodes=ALL Default=YES
"""
# Slurm runs in its own network, host name and pid namespaces, so nobody can reach it, and nothing outlives the script.
BOX = ["unshare", "--net", "--uts", "--pid", "--fork", "--kill-child", "--mount-proc"]
SLURM_SESSION = """
hostname localhost; ip link set lo up
ip address add 192.0.2.1 dev lo # Slurm resolves no name on a machine that has only 127.0.0.1.
slurmctld -D 2>controller.log &
for machine in m1 m2 m3; do slurmd -D -N $machine 2>$machine.log & done
until [ "$(sinfo --noheader --states idle --format %D)" = 3 ]; do sleep 0.1; done
[ $# = 0 ] || sbatch --nodes 3 --exclusive --output job.log "$@"
eval "$0"
until [ -z "$(squeue --noheader)" ]; do sleep 0.1; done
scontrol show job
"""
SLURM_PROGRAM = """
import os, treadle
from treadle.util.scheduling_strategies import NodeAffinitySchedulingStrategy as On
where = treadle.remote(lambda: os.environ["SLURMD_NODENAME"])
refs = [where.options(scheduling_strategy=On(node["NodeID"], False)).remote() for node in treadle.nodes()]
print("ran on", *sorted(treadle.get(refs)), "with", treadle.cluster_resources()["CPU"])
functions = lambda: [name for name in os.environ if name.startswith("BASH_FUNC_") and "node" in name]
print("inherited the functions", functions() + treadle.get(treadle.remote(functions).remote()))
raise SystemExit(7)
"""
# Slurm has room for three of the four nodes that are asked for, so the last job must be cancelled in its queue.
SCALED_PROGRAM = """
import os, pathlib, subprocess, sys, time, treadle
folder = pathlib.Path.cwd()

@treadle.remote(num_cpus=2, max_retries=0, copies=1)
def make():
    (folder / (os.environ["SLURMD_NODENAME"] + ".ran")).touch()
    while len(list(folder.glob("*.ran"))) < 3:
        time.sleep(0.05)
    return os.environ["SLURMD_NODENAME"] * 500_000

def await_jobs(count):
    while len(subprocess.check_output(["squeue", "--noheader"]).splitlines()) != count:
        time.sleep(0.1)

refs = [make.remote() for _ in range(8)]
scaler = subprocess.Popen(sys.argv[1:])
treadle.wait(refs, num_returns=len(refs), fetch_local=False)
await_jobs(4)
scaler.kill()
scaler = subprocess.Popen([*sys.argv[1:], "--shrink-after=0"])
await_jobs(1)
print("kept the results of", *sorted({value[:2] for value in treadle.get(refs)}))
treadle.shutdown()
await_jobs(0)
scaler.kill()
"""


def slurm(folder, *program, meanwhile=":", path=PATH, submits=True):
    """Submits the cluster's script, and returns what the session printed once every job has ended."""
    for name in ("slurmctld", "slurmd", "sbatch", "ip"):
        tool(name)
    if subprocess.run([*BOX, "true"], capture_output=True).returncode != 0:
        pytest.skip("only root can give Slurm namespaces of its own")
    (folder / "slurm.conf").write_text(SLURM_CONF.format(folder=folder))
    environment = os.environ | {"PATH": path, "SLURM_CONF": str(folder / "slurm.conf")}
    job = [DEPLOY / "slurm" / "cluster.sbatch", *program] if submits else []
    session = [*BOX, "sh", "-ec", SLURM_SESSION, meanwhile, *job]
    return subprocess.check_output(session, cwd=folder, env=environment, text=True, timeout=100)


def test_one_sbatch_script_runs_a_program_on_a_whole_cluster_and_leaves_nothing(tmp_path, home):
    assert "ExitCode=7:0" in slurm(tmp_path, "python", "-c", SLURM_PROGRAM)
    assert "ran on m1 m2 m3 with 6.0" in (tmp_path / "job.log").read_text()
    assert "inherited the functions []" in (tmp_path / "job.log").read_text()
    assert [*tmp_path.glob("treadle-*"), *home.iterdir()] == []


def test_the_sbatch_script_runs_in_a_folder_that_a_team_shares(monkeypatch):
    with public_folder() as folder, public_folder() as temporary:
        os.chown(folder, 0, STRANGER)
        folder.chmod(0o2775)
        monkeypatch.setenv("TMPDIR", str(temporary))
        assert "ExitCode=7:0" in slurm(folder, "python", "-c", SLURM_PROGRAM), (folder / "job.log").read_text()
        assert [*folder.glob("treadle-*"), *temporary.iterdir()] == []


def test_whoever_can_change_the_submit_folder_cannot_choose_the_clusters_key(tmp_path):
    """A wrapper of `srun` leaves the folder as if the other user had swapped it just before the nodes start."""
    known = "k" * 64
    swap = f"""#!/bin/bash
        echo {known} > treadle-*/cluster.key && chown -R {STRANGER} treadle-* && touch swapped
        exec {tool("srun")} "$@"
    """
    (tmp_path / "srun").write_text(swap)
    (tmp_path / "srun").chmod(0o755)
    program = (
        "import os, pathlib, treadle\n"
        "def key(): return pathlib.Path(os.environ['TREADLE_KEY_FILE']).read_text().strip()\n"
        "print('the keys are', key(), treadle.get(treadle.remote(key).remote()))"
    )
    with public_folder() as folder:
        os.chown(folder, 0, STRANGER)
        folder.chmod(0o2775)
        slurm(folder, "python", "-c", program, path=f"{tmp_path}:{PATH}")
        log = (folder / "job.log").read_text()
        assert (folder / "swapped").exists()
    assert "the keys are" in log and known not in log, log


def test_with_no_program_the_cluster_stays_until_its_job_is_cancelled(tmp_path, home):
    visit = (
        'until grep -qs ^export job.log; do sleep 0.1; done; eval "$(grep ^export job.log)"; treadle status; scancel 1'
    )
    printed = slurm(tmp_path, meanwhile=visit)
    assert "3 nodes alive" in printed and "JobState=CANCELLED" in printed
    assert [*tmp_path.glob("treadle-*"), *home.iterdir()] == []


def test_the_scaler_submits_a_job_for_each_node_that_is_needed_and_they_end_with_nothing_lost(tmp_path):
    (tmp_path / "program.py").write_text(SCALED_PROGRAM)
    session = f"""
        export XDG_STATE_HOME=$PWD
        treadle key key; treadle up --cpus 0 --listen 0.0.0.0 --key-file key
        scale="treadle scale --max 5 --cpus 2 --grow-after 0 --key-file key --slurm {DEPLOY}/slurm/scaled-node.sbatch"
        python program.py $scale
        treadle down
    """
    printed = slurm(tmp_path, meanwhile=session, submits=False)
    assert "kept the results of m1 m2 m3" in printed and printed.count("JobName=") == 4


def test_systemd_accepts_the_unit(tmp_path):
    (tmp_path / UNIT.name).write_text(UNIT.read_text().replace("/opt/treadle/bin/treadle", str(COMMAND)))
    assert UNIT.name not in check("systemd-analyze", "verify", tmp_path / UNIT.name)


def test_the_unit_has_no_specifier_or_credential_that_systemd_239_lacks():
    settings = re.sub(r"(?m)^#.*", "", UNIT.read_text())
    assert set(re.findall(r"%(.)", settings)) <= {"S", "t"} and "Credential" not in settings


def test_a_pod_advertises_the_name_that_its_successor_will_have():
    [pods] = [item["spec"] for item in yaml.safe_load_all(MANIFEST.read_text()) if item["kind"] == "StatefulSet"]
    [node] = pods["template"]["spec"]["containers"]
    assert f"--advertise=$(POD_NAME).{pods['serviceName']}" in node["args"]
    assert {"name": "POD_NAME", "valueFrom": {"fieldRef": {"fieldPath": "metadata.name"}}} in node["env"]


def test_the_container_file_and_the_manifest_are_valid():
    check("hadolint", DEPLOY / "Containerfile")
    assert check("kubernetes-validate", "--strict", MANIFEST).count("passed") == 3
    assert "passed" in check("kubernetes-validate", "--strict", MANIFEST.with_name("scaled-pod.yaml"))


def test_no_supervisor_kills_a_drain_that_takes_long():
    [pods] = [item for item in yaml.safe_load_all(MANIFEST.read_text()) if item["kind"] == "StatefulSet"]
    assert pods["spec"]["template"]["spec"]["terminationGracePeriodSeconds"] >= 365 * 24 * 3600
    assert re.findall(r"^Timeout(?:Stop)?Sec=(.*)", UNIT.read_text(), re.MULTILINE) == ["infinity"]


def unit_arguments(host, seeds, folder):
    command = re.search(r"^ExecStart=\S+ (.*)", UNIT.read_text().replace("\\\n", ""), re.MULTILINE)[1]
    values = {
        "%t/treadle/key": os.environ["TREADLE_KEY_FILE"],
        "%S": folder,
        "${JOIN}": ",".join(f"{it}:7400" for it in seeds),
    }
    for name, value in (values | {"0.0.0.0": host, "$OPTIONS": ""}).items():
        command = command.replace(name, str(value))
    return command


def test_the_units_options_may_name_another_folder_for_the_history(tmp_path_factory, monkeypatch):
    folder, port = tmp_path_factory.mktemp("up"), free_ports(2)
    monkeypatch.setenv("TREADLE_KEY_FILE", str(folder / "key"))
    run("key", folder / "key")
    arguments = unit_arguments("127.0.0.2", ["127.0.0.2"], folder)
    words = re.sub(r"\b740([01])\b", lambda it: str(port + int(it[1])), arguments).split()
    with running(COMMAND, *words, "--cpus=1", f"--history-dir={folder}/chosen", stdout=subprocess.PIPE) as node:
        assert node.stdout.readline()
        run("submit", f"--address=127.0.0.2:{port}", "--", "true")
        eventually(lambda: list(folder.glob("chosen/*")))


def pod_arguments(host, seeds, folder):
    [pods] = [item for item in yaml.safe_load_all(MANIFEST.read_text()) if item["kind"] == "StatefulSet"]
    command = " ".join(pods["spec"]["template"]["spec"]["containers"][0]["args"])
    command = re.sub(r"treadle-(\d)\.treadle", lambda name: seeds[int(name[1])], command)
    command = command.replace("$(POD_NAME).treadle", host)
    return command.replace("$(POD_IP)", host).replace("/state", str(folder))


@pytest.mark.parametrize("arguments", [unit_arguments, pod_arguments])
def test_machines_with_one_command_form_a_cluster_that_survives_a_rolling_restart(
    arguments, tmp_path_factory, monkeypatch
):
    folder, port = tmp_path_factory.mktemp("up"), free_ports(2)
    hosts = [f"127.0.0.{nth}" for nth in (2, 3, 4)]
    monkeypatch.setenv("TREADLE_KEY_FILE", str(folder / "key"))
    run("key", folder / "key")

    with contextlib.ExitStack() as stack:

        def start(host):
            words = re.sub(
                r"\b740([01])\b", lambda it: str(port + int(it[1])), arguments(host, hosts, folder / host[-1])
            )
            return stack.enter_context(running(COMMAND, *words.split(), "--cpus=1", stdout=subprocess.PIPE))

        nodes = [start(host) for host in hosts]
        assert all(node.stdout.readline() for node in nodes)
        eventually(lambda: len(alive()) == 3)
        treadle.init()
        kept = treadle.put(numpy.arange(1 << 20))
        for host, node in zip(hosts, nodes, strict=True):
            node.terminate()
            assert node.wait() == 0
            assert start(host).stdout.readline()
            eventually(lambda host=host: len(alive(f"{host}:{port}")) == 3)
        assert numpy.array_equal(treadle.get(kept), numpy.arange(1 << 20))
        assert ask("status")["failures"] == []
        treadle.shutdown()
