"""A resumed run must run each task with a small result again, even if the first life's driver was paused (R3).

`--control` leaves out the pause.
"""

import socket, subprocess, sys, threading, traceback
from faultkit import Fleet

CONTROL = "--control" in sys.argv
OK = "the second life ran every small task again"


LIFE = """
import os, socket, subprocess, sys, time, treadle

@treadle.remote(num_cpus=0)
class Sampler:
    def sample(self):
        return os.urandom(20_000)

@treadle.remote
def upload(port, number):
    time.sleep(2.5)
    with socket.socket(type=socket.SOCK_DGRAM) as client:
        client.sendto(b"%d" % number, ("127.0.0.1", port))
    return bytes(30_000)

address, port, pause = input().split()
treadle.init(address, resume="uploads")
sampler = Sampler.remote()
treadle.get(sampler.sample.remote())
refs = [upload.remote(int(port), number) for number in range(4)]
samples = [sampler.sample.remote() for _ in range(4000)]
time.sleep(0.02)
if pause == "True":
    subprocess.run(f"kill -STOP {os.getpid()}; sleep 5; kill -CONT {os.getpid()}", shell=True)
treadle.wait(refs, num_returns=len(refs))
time.sleep(2)
sys.exit(3)
"""


def main():
    with Fleet(cpus=4) as fleet, socket.socket(type=socket.SOCK_DGRAM) as server:
        server.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 8 << 20)
        server.bind(("127.0.0.1", 0))
        seen, [node], ran = set(), fleet.start(), []
        threading.Thread(
            target=lambda: [seen.add(it) for it in iter(lambda: server.recv(99), None)], daemon=True
        ).start()
        (folder := fleet.folder / "job").mkdir()
        (folder / "life.py").write_text(LIFE)
        for pause in (not CONTROL, False):
            seen.clear()
            line = f"{node.address} {server.getsockname()[1]} {pause}"
            assert subprocess.run([sys.executable, "life.py"], cwd=folder, input=line, text=True).returncode == 3
            ran.append(len(seen))
        assert ran[0] == 4
        return ran[1] < 4 and f"the second life ran only {ran[1]} of its 4 small tasks"


if __name__ == "__main__":
    try:
        problem = main()
    except Exception:
        traceback.print_exc()
        print("the set-up failed")
        sys.exit(2)
    print(f"BUG: {problem}" if problem else f"ok: {OK}")
    sys.exit(1 if problem else 0)
