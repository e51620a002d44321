"""Nodes find their cluster, and a driver learns what has become of the nodes that it knew."""

import contextlib
import os
import select
import signal
import socket
import threading
import time

import pytest

from support import ON_RAY, eventually
from support.command import alive, ask, attempt, foreground, run, up
from support.needs import need
from support.processes import driver

pytestmark = [pytest.mark.treadle_only("Treadle's own membership"), pytest.mark.usefixtures("down")]

if not ON_RAY:
    from faultkit import Fleet

RETRIES_UNTIL_FINAL = """
    import os, time
    treadle.init({address!r})
    ref = treadle.put(os.urandom(300_000))
    say(len(treadle.wait([ref], timeout=30)[0]))
    input()
    deadline = time.monotonic() + 60
    while time.monotonic() < deadline:
        try:
            treadle.get(ref)
        except treadle.exceptions.ObjectLostError as error:
            if error.is_final:
                say("final")
                break
            time.sleep(0.2)
    say("still not final")
"""


def test_a_stranger_at_one_address_in_the_list_does_not_keep_a_node_out(tmp_path):
    def refuse(listener):
        with contextlib.suppress(OSError):
            while True:
                with listener.accept()[0] as caller:
                    caller.recv(4096)
                    caller.sendall(b"HTTP/1.1 400 Bad Request\r\n\r\n")

    run("key", tmp_path / "key")
    other_cluster, member = up(), up("--key-file", tmp_path / "key")
    with socket.create_server(("127.0.0.1", 0)) as listener:
        threading.Thread(target=refuse, args=[listener], daemon=True).start()
        up("--key-file", tmp_path / "key", f"--join=127.0.0.1:{listener.getsockname()[1]},{other_cluster},{member}")
        listener.shutdown(socket.SHUT_RDWR)
    assert (len(alive(member)), len(alive(other_cluster))) == (2, 1)


def test_a_crowd_joins_although_the_first_of_it_are_killed():
    """The first node sends most of a crowd to its earlier members."""
    first = up()
    with contextlib.ExitStack() as stack:
        crowd = []
        for _ in range(24):
            crowd.append(stack.enter_context(foreground("--cpus=1", f"--join={first}")))
            stack.callback(crowd[-1].kill)
        for _ in range(4):
            joined, *_ = select.select([node.stdout for node in crowd], [], [])[0]
            crowd.pop([node.stdout for node in crowd].index(joined)).kill()
        addresses = {first, *(node.stdout.readline().strip() for node in crowd)}
        assert len(addresses - {""}) == 21
        eventually(lambda: {node["address"] for node in alive(first)} == addresses, 90)


def test_up_says_what_it_waits_for_and_then_why_it_has_failed(tmp_path):
    run("key", tmp_path / "key")
    with socket.create_server(("127.0.0.1", 0)) as mute:
        address = f"127.0.0.1:{mute.getsockname()[1]}"
        done = attempt("up", "--cpus=1", "--key-file", tmp_path / "key", f"--join={address}")
    assert (done.returncode, done.stdout) == (1, f"Joining the cluster through {address}.\n")
    assert f"cannot join {address}: the other side did not answer in time" in done.stderr


def test_a_name_in_the_list_that_does_not_resolve_does_not_keep_a_node_out():
    need(networked=True)
    with Fleet(networked=True) as fleet:
        [old] = fleet.start()
        with fleet.network.add_host().entered():
            new = up("--key-file", fleet.key_file, f"--join=retired.invalid:7400,{old.address}")
            assert len(alive(new)) == 2
            run("down", f"--node={new}")


def test_nodes_that_start_in_a_partition_join_the_rest_of_their_list_when_it_heals():
    need(networked=True)
    with Fleet(networked=True) as fleet, contextlib.ExitStack() as stack:
        old = fleet.start(2)
        hosts = [fleet.network.add_host() for _ in range(2)]
        fleet.network.cut(hosts, [node.host for node in old])
        seeds = ",".join([*(f"{host.ip}:7400" for host in hosts), old[0].address])
        options = ["--cpus=1", "--port=7400", "--key-file", fleet.key_file, "--join", seeds]
        nodes = []
        for host in hosts:
            with host.entered():
                nodes.append(stack.enter_context(foreground("--listen", host.ip, *options)))
            stack.callback(os.kill, nodes[-1].pid, signal.SIGINT)
        addresses = [node.stdout.readline().strip() for node in nodes]
        # The partition outlasts the nodes' first attempt to reach the third address.
        time.sleep(6)
        fleet.heal()
        eventually(lambda: all(len(alive(address)) == 4 for address in [*addresses, old[1].address]), 60)


@pytest.mark.parametrize("unanswered", ["another machine", "its own machine"])
def test_the_new_nodes_of_one_machine_are_no_cluster_while_a_listed_machine_does_not_answer(unanswered):
    """A rolling restart would go on to that machine, which may have the last copies."""
    need(networked=True)
    with Fleet(networked=True) as fleet, contextlib.ExitStack() as stack:
        [old], host = fleet.start(), fleet.network.add_host()
        fleet.cut_off(old)
        third = old.address if unanswered == "another machine" else f"{host.ip}:7404"
        options = ["--cpus=1", "--key-file", fleet.key_file, f"--join={host.ip}:7400,{host.ip}:7402,{third}"]
        nodes = []
        for port in (7400, 7402):
            with host.entered():
                nodes.append(stack.enter_context(foreground("--listen", host.ip, "--port", port, *options)))
            stack.callback(nodes[-1].send_signal, signal.SIGINT)
        addresses = [node.stdout.readline().strip() for node in nodes]
        if unanswered == "another machine":
            assert addresses == ["", ""] and all(node.wait() for node in nodes)
        else:
            eventually(lambda: all(len(alive(address)) == 2 for address in addresses))


@pytest.mark.parametrize("ending", [signal.SIGKILL, signal.SIGTERM], ids=lambda it: it.name)
def test_a_loss_becomes_final_after_every_node_has_been_restarted(ending):
    need(networked=True)
    with Fleet(networked=True) as fleet:
        nodes = fleet.start(2)
        with driver(RETRIES_UNTIL_FINAL.format(address=nodes[0].address), fleet.remote_environment()) as job:
            assert job.hear() == "1"
            for node in nodes:
                os.kill(node.pid, ending)
            eventually(lambda: not any(node.is_running() for node in nodes))
            for node in nodes:
                fleet.restart(node)
            job.resume()
            assert job.hear() == "final"


def test_init_raises_rather_than_return_with_a_node_that_has_just_left():
    leaving, _ = (node["address"] for node in alive(up("--nodes=2")))
    program = f"""
        say("up")
        while True:
            try:
                treadle.init({leaving!r})
            except treadle.exceptions.ClusterUnreachableError:
                raise SystemExit(0)
            assert len(treadle.nodes()) == 2
            treadle.shutdown()
    """
    with driver(program) as job:
        job.hear()
        eventually(lambda: ask("jobs", "--all")["jobs"])
        run("drain", leaving)
        assert job.process.wait() == 0


def test_init_sits_out_a_short_partition():
    need(networked=True)
    with Fleet(networked=True) as fleet:
        [node], outside = fleet.start(), fleet.network.add_host()
        program = f"""
            say("dialling")
            say(treadle.init({node.address!r})["node_id"])
        """
        fleet.cut_off(node)
        with outside.entered(), driver(program, fleet.remote_environment()) as job:
            job.hear()
            time.sleep(4)
            fleet.heal()
            assert job.hear() == node.node_id
