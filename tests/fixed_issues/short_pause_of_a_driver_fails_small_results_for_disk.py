"""A driver with 12,000 queued calls, each of which returns 20 kB, is paused for 3 s, and its node has little room for objects.

No call may fail (C9), since a small value needs no store. `--control` has no pause.
"""

import collections, os, subprocess, sys, time, traceback
import treadle
from faultkit import Fleet

CONTROL = "--control" in sys.argv
OK = "every call gave its result"


def pause_this_driver(seconds):
    subprocess.run(f"kill -STOP {os.getpid()}; sleep {seconds}; kill -CONT {os.getpid()}", shell=True, check=True)


@treadle.remote(num_cpus=0)
class Sampler:
    def sample(self):
        return os.urandom(20_000)


def main():
    with Fleet(object_store_memory="64MiB", spill_limit="16MiB") as fleet, treadle.init(fleet.start()[0].address):
        sampler = Sampler.remote()
        treadle.get(sampler.sample.remote())
        refs = [sampler.sample.remote() for _ in range(12_000)]
        treadle.wait(refs[:1])
        if not CONTROL:
            time.sleep(0.02)
            pause_this_driver(3)
        errors = collections.Counter()
        for ref in refs:
            try:
                treadle.get(ref, timeout=60)
            except treadle.exceptions.OutOfDiskError as error:
                errors[type(error).__name__] += 1
        return errors and f"of {len(refs)} calls with small results, these failed: {dict(errors)}"


if __name__ == "__main__":
    try:
        problem = main()
    except Exception:
        traceback.print_exc()
        print("the set-up failed")
        sys.exit(2)
    print(f"BUG: {problem}" if problem else f"ok: {OK}")
    sys.exit(1 if problem else 0)
