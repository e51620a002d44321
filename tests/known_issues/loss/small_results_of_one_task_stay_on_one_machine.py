"""An actor returns the pending refs of tasks that each have two small results. The only other machine is full, so when
the results are stored for the actor's caller, both copies stay on the actor's machine. `wait` reports them as saved,
and they are lost when that machine is powered off. In the control the other machine has room.
"""

import sys
import traceback

import treadle
from faultkit import Fleet
from support import MIB, eventually

CONTROL = "--control" in sys.argv
COUNT = 120


@treadle.remote(resources={"a": 1}, num_cpus=0)
class Lender:
    def pending_pairs(self, signal):
        gate = treadle.remote(num_cpus=0)(lambda: eventually(signal.exists)).remote()
        pair = treadle.remote(max_retries=0, num_cpus=0, num_returns=2)(lambda _: [bytes(10_000)] * 2)
        return [pair.remote(gate) for _ in range(COUNT)]


def main():
    with Fleet(networked=True) as fleet:
        disk = fleet.add_disk(200 * MIB)
        [b] = fleet.start(1, dir=disk.path / "node", object_store_memory="1MiB")
        a = fleet.start_machine(2, resources="a=1")[0]
        treadle.init(address=b.address)
        lender, signal = Lender.remote(), fleet.folder / "go"
        refs = [ref for pair in treadle.get(lender.pending_pairs.remote(signal)) for ref in pair]
        if not CONTROL:
            disk.fill()
        signal.touch()
        assert not treadle.wait(refs, num_returns=len(refs), timeout=60, fetch_local=False)[1]
        fleet.power_off(a.host)
        try:
            treadle.get(refs, timeout=60)
        except treadle.exceptions.ObjectLostError as error:
            return f"a result that was reported as saved is lost with one machine: {str(error)[:140]}"
        finally:
            treadle.shutdown()


if __name__ == "__main__":
    try:
        problem = main()
    except Exception:
        traceback.print_exc()
        print("the set-up failed")
        sys.exit(2)
    print(f"BUG: {problem}" if problem else "ok: every result outlived the machine")
    sys.exit(1 if problem else 0)
