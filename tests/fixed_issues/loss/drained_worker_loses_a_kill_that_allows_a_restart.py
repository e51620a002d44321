"""A task calls `kill(no_restart=False)` on an actor whose creator is cut off, and its node is then drained. After the partition
the actor lives on. With `--control` the node is not drained.

Cause: `leave_stops_to_driver` leaves such a kill out, because the creator could not tell a second copy from a second kill.
"""

import sys, time, treadle
from faultkit import Fleet
from support import eventually


@treadle.remote(num_cpus=0, resources={"far": 1})
class Helper:
    def call(self, function):
        self.kept = function()
        return self.kept


@treadle.remote(resources={"leaving": 1}, max_retries=0)
def stop(server, folder):
    (folder / "started").touch()
    eventually((folder / "cut").exists, 60)
    treadle.kill(server, no_restart=False)


def main():
    with Fleet(networked=True, cpus=2) as fleet, treadle.init(fleet.start()[0].address):
        [far], [leaving] = fleet.start(resources="far=2"), fleet.start(resources="leaving=1")
        manager = Helper.remote()
        server = treadle.get(manager.call.remote(lambda: Helper.remote()))
        treadle.get(server.call.remote(int))
        stopping = stop.remote(server, fleet.folder)
        eventually((fleet.folder / "started").exists, 60)
        fleet.cut_off(far)
        (fleet.folder / "cut").touch()
        treadle.get(stopping)
        if "--control" not in sys.argv:
            leaving.drain()
        fleet.heal()
        for _ in range(30):
            if isinstance(server.call.remote(int).future().exception(), treadle.exceptions.ActorDiedError):
                return None
            time.sleep(1)
        return "the actor lives 30 s after the partition"


if __name__ == "__main__":
    problem = main()
    print(f"BUG: {problem}" if problem else "ok: the actor was killed")
    sys.exit(1 if problem else 0)
