"""An eavesdropper with no key records the heartbeats between two nodes during a few seconds of packet loss. When the
network has long been healthy again, another host sends one of those datagrams to the node's port five times a second,
and drops or changes nothing. A job's actor on the other node must keep answering, with its state: journal/security.md
says that a heartbeat cannot be used twice, docs/cluster.md says that someone who can reach --port learns only the
version, and promise 5 says that no healthy node is given up on. With --control, the datagram is not sent again.
"""

import os
import shutil
import socket
import subprocess
import sys
import tempfile
import threading
import time
import traceback
from pathlib import Path

import treadle
from faultkit import Fleet

CONTROL = "--control" in sys.argv
SCRATCH = Path(tempfile.mkdtemp(prefix="t", dir="/tmp"))
os.environ.update(TREADLE_HOME=str(SCRATCH / "home"), XDG_STATE_HOME=str(SCRATCH / "state"))


def cli(*arguments, check=True, timeout=60, **options):
    done = subprocess.run(["treadle", *map(str, arguments)], capture_output=True, text=True, timeout=timeout, **options)
    assert done.returncode == 0 or not check, f"treadle {arguments[0]} failed: {done.stderr}"
    return done


class Counter:
    count = 0

    def add(self):
        self.count += 1
        return self.count, os.urandom(300_000)


def record_a_stall_notice(fleet, observer, victim):
    with observer.host.entered():
        tap = socket.socket(socket.AF_PACKET, socket.SOCK_DGRAM, socket.htons(3))
    tap.settimeout(30)
    fleet.network.drop_large_packets(victim.host)
    deadline = time.monotonic() + 30
    while time.monotonic() < deadline:
        packet = tap.recv(1 << 16)
        is_heartbeat = len(packet) > 60 and packet[9] == socket.IPPROTO_UDP
        # The fifth word of a heartbeat has its flags, in the clear. The value 2 means that transfers have stalled.
        if is_heartbeat and packet[12:16] == socket.inet_aton(victim.host.ip) and packet[28 + 32] & 2:
            fleet.heal()
            return packet[28:]
    raise TimeoutError("no heartbeat carried a notice")


def replay(sender, datagram, node, done):
    while not done.wait(0.2):
        sender.sendto(datagram, (node.host.ip, node.port))


def main():
    with Fleet(networked=True, object_store_memory="128MiB") as fleet:
        [observer], [victim] = fleet.start(), fleet.start(resources="victim=1")
        treadle.init(observer.address)
        actor = treadle.remote(Counter).options(resources={"victim": 1}).remote()
        treadle.get(actor.add.remote(), timeout=30)
        threading.Timer(1, actor.add.remote).start()
        datagram = record_a_stall_notice(fleet, observer, victim)
        time.sleep(20)
        assert treadle.get(actor.add.remote(), timeout=30)[0] == 3
        given_up = observer.metrics()["peers_given_up_total"]

        with fleet.network.add_host().entered():
            sender, done = socket.socket(type=socket.SOCK_DGRAM), threading.Event()
        if not CONTROL:
            threading.Thread(target=replay, args=(sender, datagram, observer, done), daemon=True).start()
        began = time.monotonic()
        try:
            while time.monotonic() < began + 40:
                treadle.get(actor.add.remote(), timeout=25)
                time.sleep(0.5)
        except treadle.exceptions.RayError as error:
            return (
                1,
                f"BUG: {time.monotonic() - began:.0f} s into the replay, an actor call raised {type(error).__name__}",
            )
        finally:
            done.set()
            given_up = observer.metrics()["peers_given_up_total"] - given_up
            print("given up:", given_up, [(node["address"], node["state"]) for node in observer.membership()])
            treadle.shutdown()
        return (1, "BUG: a healthy node was given up on") if given_up else (0, "ok: the actor kept answering")


if __name__ == "__main__":
    try:
        status, verdict = main()
    except Exception:
        traceback.print_exc()
        status, verdict = 2, "the set-up failed"
    finally:
        cli("down", check=False)
        shutil.rmtree(SCRATCH, ignore_errors=True)
    print(verdict)
    sys.exit(status)
