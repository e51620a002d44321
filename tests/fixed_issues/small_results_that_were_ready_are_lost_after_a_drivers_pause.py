"""Small results with `copies=1` must outlive their actor's node, even if their owner was paused while they were made.

`--control` has no pause.
"""

import os, subprocess, sys, time, traceback
import treadle
from faultkit import Fleet

CONTROL = "--control" in sys.argv
OK = "every small result outlived the node"


def pause_this_driver(seconds):
    subprocess.run(f"kill -STOP {os.getpid()}; sleep {seconds}; kill -CONT {os.getpid()}", shell=True, check=True)


@treadle.remote(num_cpus=0)
class Sampler:
    def sample(self):
        return os.urandom(20_000)


def main():
    with Fleet() as fleet:
        [home], [other] = fleet.start(), fleet.start(resources="other=1")
        with treadle.init(home.address):
            sampler = Sampler.options(resources={"other": 1}).remote()
            treadle.get(sampler.sample.remote())
            sample = sampler.sample.options(copies=1)
            refs = [sample.remote() for _ in range(4000)]
            if not CONTROL:
                time.sleep(0.02)
                pause_this_driver(1)
            treadle.wait(refs, num_returns=len(refs))
            fleet.restart(other)
            lost = 0
            for ref in refs:
                try:
                    treadle.get(ref, timeout=60)
                except treadle.exceptions.ObjectLostError as error:
                    lost += error.is_final
            return (
                lost
                and f"{lost} of {len(refs)} small results that were ready are lost for good, although their owner lives"
            )


if __name__ == "__main__":
    try:
        problem = main()
    except Exception:
        traceback.print_exc()
        print("the set-up failed")
        sys.exit(2)
    print(f"BUG: {problem}" if problem else f"ok: {OK}")
    sys.exit(1 if problem else 0)
