"""Starts one host's nodes, and injects the faults that a host can inflict on itself. Partitions need root and `nft`."""

import json
import os
import signal
import socket
import subprocess
import sys
import time
from collections.abc import Iterable
from dataclasses import dataclass
from pathlib import Path

from timetable import BENCH, record

sys.path.append(str(BENCH))
from throttle import slowed

FIRST_PORT, FIRST_HTTP_PORT, LAST_PORT = 7400, 7450, 7499
TRIES_TO_JOIN = 12
# Only incoming packets are dropped, because a sender gets an error from its own firewall. Both sides of a partition
# must therefore install these rules.
CUT = """
table ip night {{
    set others {{ type ipv4_addr; elements = {{ {others} }}; }}
    chain input {{
        type filter hook input priority 0;
        ip saddr @others meta l4proto {{ tcp, udp }} th dport {ports} drop
        ip saddr @others meta l4proto {{ tcp, udp }} th sport {ports} drop
    }}
}}
"""


@dataclass
class Machine:
    hosts: list[str]
    me: int
    nodes: int
    key_file: str

    @property
    def address(self) -> str:
        return f"{self.hosts[self.me]}:{FIRST_PORT}"

    @property
    def metrics(self) -> list[str]:
        return [f"http://127.0.0.1:{FIRST_HTTP_PORT + nth}/metrics" for nth in range(self.nodes)]

    def start_nodes(self) -> None:
        options = {
            "nodes": self.nodes,
            "key-file": self.key_file,
            "python": sys.executable,
            "listen": "0.0.0.0",
            "advertise": self.hosts[self.me],
            "port": FIRST_PORT,
            "http-port": FIRST_HTTP_PORT,
        } | ({"join": f"{self.hosts[0]}:{FIRST_PORT}"} if self.me else {})
        command = ["treadle", "up", *(f"--{name}={value}" for name, value in options.items())]
        for _ in range(TRIES_TO_JOIN):
            if subprocess.run(command, stdout=subprocess.DEVNULL, check=False).returncode == 0:
                return
        sys.exit("could not join the first host")

    @property
    def pids(self) -> list[int]:
        return [json.loads(entry.read_text())["pid"] for entry in Path(os.environ["TREADLE_HOME"]).glob("*.json")]

    def slow_nodes(self, seconds: float) -> None:
        record("harm", what="slowed", at=round(time.time(), 2))
        with slowed(*self.pids):
            time.sleep(seconds)
        record("harm", what="restored", at=round(time.time(), 2))

    def kill_nodes(self) -> None:
        for pid in self.pids:
            os.kill(pid, signal.SIGKILL)
        subprocess.run(["treadle", "down"], stdout=subprocess.DEVNULL, check=True)  # This deletes their files.

    def cut(self, side: Iterable[int]) -> None:
        """Partitions the hosts of `side` from the rest."""
        side = set(side)
        others = (host for nth, host in enumerate(self.hosts) if (nth in side) != (self.me in side))
        rules = CUT.format(others=", ".join(map(socket.gethostbyname, others)), ports=f"{FIRST_PORT}-{LAST_PORT}")
        subprocess.run(["nft", "-f", "-"], input=rules, text=True, check=True)
        record("harm", what="cut", at=round(time.time(), 2))

    def heal(self) -> None:
        subprocess.run(["nft", "delete", "table", "ip", "night"], check=True)
        record("harm", what="healed", at=round(time.time(), 2))
