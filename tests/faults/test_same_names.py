"""Two machines that advertise one name: a clone and its original, or a replacement and the machine it replaced."""

import contextlib
import json
import subprocess

import pytest

import treadle
from faultkit import Fleet
from support import eventually
from support.command import COMMAND, run
from support.needs import need
from support.processes import is_gone, paused
from support.tasks import Keeper
from support.tools import running

pytestmark = pytest.mark.treadle_only("these use Treadle's own nodes and ports")


class Machines:
    """A seed, known by its address, and machines that are all called `twin`. At each, that name leads to itself."""

    def __init__(self, fleet, stack):
        self.fleet, self.stack = fleet, stack
        self.seeds_hosts_file = fleet.folder / "hosts"
        self.seeds_hosts_file.touch()
        host = fleet.network.add_host()
        self.seed = f"{host.ip}:7400"
        self._start(host, self.seeds_hosts_file, f"--advertise={host.ip}").stdout.readline()

    def give_name_to(self, host):
        self.seeds_hosts_file.write_text(f"{host.ip} twin\n")

    def start_twin(self, host):
        hosts_file = self.fleet.folder / f"hosts-{host.ip}"
        hosts_file.write_text(f"{host.ip} twin\n")
        return self._start(host, hosts_file, "--advertise=twin", f"--join={self.seed}", "--resources=twin=1")

    def states(self):
        return sorted(it["state"] for it in json.loads(run("status", "--json", "--address", self.seed))["nodes"])

    def _start(self, host, hosts_file, *options):
        machine = ["unshare", "--mount", "sh", "-c", f'mount --bind {hosts_file} /etc/hosts && exec "$@"', "sh"]
        machine += ["env", f"TREADLE_HOME={self.fleet.folder}/home-{host.ip}"]
        options += ("--listen=0.0.0.0", "--port=7400", "--cpus=1", "--object-store-memory=64MiB")
        options += (f"--key-file={self.fleet.key_file}", f"--dir={self.fleet.folder}/node-{host.ip}")
        with host.entered():
            node = running(
                *machine, COMMAND, "node", *options, stdout=subprocess.PIPE, stderr=subprocess.PIPE, text=True
            )
            return self.stack.enter_context(node)


@pytest.fixture
def machines(monkeypatch):
    need(networked=True)
    with Fleet(networked=True) as fleet, contextlib.ExitStack() as stack:
        for name, value in fleet.remote_environment().items():
            monkeypatch.setenv(name, value)
        yield Machines(fleet, stack)


def test_a_name_for_several_nodes_leads_past_those_that_are_frozen_joining_or_the_caller(machines, monkeypatch):
    monkeypatch.setenv("RESOLV_MULTI", "on")
    hosts = frozen, joining, new = [machines.fleet.network.add_host() for _ in range(3)]
    names = machines.fleet.folder / "service"

    def list_first(*first):
        names.write_text("".join(f"{ip} service\n" for ip in [*(it.ip for it in first), machines.seed.split(":")[0]]))

    def start(host, seed):
        return machines._start(host, names, f"--advertise={host.ip}", f"--join={seed}")

    def count_alive():
        machine = ["unshare", "--mount", "sh", "-c", f'mount --bind {names} /etc/hosts && exec "$@"', "sh"]
        printed = subprocess.check_output([*machine, COMMAND, "status", "--json", "--address=service:7400"])
        return [it["state"] for it in json.loads(printed)["nodes"]].count("alive")

    list_first(new)
    assert start(new, "service:7400").stdout.readline()
    victim = start(frozen, machines.seed)
    assert victim.stdout.readline()
    eventually(lambda: machines.states() == ["alive"] * 3)
    list_first(*hosts)
    with paused(victim):
        start(joining, f"{joining.ip}:7999")
        eventually(lambda: subprocess.run([COMMAND, "status", f"--address={joining.ip}:7400"]).returncode == 0)
        assert count_alive() >= 2


def test_a_clone_of_a_running_machine_cannot_join(machines):
    original, clone = (machines.fleet.network.add_host() for _ in range(2))
    machines.give_name_to(original)
    assert machines.start_twin(original).stdout.readline() == "twin:7400\n"
    with treadle.init(machines.seed):
        keeper = Keeper.options(resources={"twin": 1}).remote()
        assert treadle.get(keeper.add.remote("first")) == 1
        refused = machines.start_twin(clone)
        assert refused.stdout.readline() == ""
        assert refused.wait() == 1
        assert "another node of the cluster is running at twin:7400" in refused.stderr.read()
        assert treadle.get(keeper.add.remote("second")) == 2
    eventually(lambda: machines.states() == ["alive"] * 2)


def test_a_clone_cannot_join_while_its_original_is_paused(machines):
    original, clone = (machines.fleet.network.add_host() for _ in range(2))
    machines.give_name_to(original)
    node = machines.start_twin(original)
    assert node.stdout.readline() == "twin:7400\n"
    with paused(node):
        refused = machines.start_twin(clone)
        assert refused.stdout.readline() == ""
    assert "does not reach this node there" in refused.stderr.read()
    eventually(lambda: machines.states() == ["alive"] * 2)


def test_a_machine_that_comes_back_after_it_was_replaced_ends_its_work_and_exits(machines, tmp_path):
    network, pid_file = machines.fleet.network, tmp_path / "pid"
    old, new = network.add_host(), network.add_host()
    machines.give_name_to(old)
    replaced = machines.start_twin(old)
    replaced.stdout.readline()
    run("submit", "--no-wait", f"--address={old.ip}:7400", "--", "sh", "-c", f"echo $$ > {pid_file}; exec sleep 600")
    eventually(lambda: pid_file.exists() and pid_file.read_text())

    network.unplug(old)
    machines.give_name_to(new)
    replacement = machines.start_twin(new)
    assert replacement.stdout.readline() == "twin:7400\n"
    eventually(lambda: "dead" in machines.states())
    network.plug_in(old)
    assert replaced.wait(60) == 1
    assert "has declared this node dead" in replaced.stderr.read()
    eventually(lambda: is_gone(int(pid_file.read_text())))
    assert replacement.poll() is None
