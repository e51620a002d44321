"""A driver has 200 futures with slow callbacks while it can start only about 30 more threads, as under `ulimit -v` or a
container's limit on processes. The limit is then lifted. Every future must still get its value, and so must a later
one: notifications may be delayed but never dropped (promise 6). The control sets no limit.
"""

import concurrent.futures
import pathlib
import resource
import sys
import threading
import time
import traceback

import treadle

CONTROL = "--control" in sys.argv


@treadle.remote
def nap(seconds):
    time.sleep(seconds)
    return 0


def main():
    treadle.init(num_cpus=2, object_store_memory=200e6)
    nap.remote(0).future().result()
    limits = resource.getrlimit(resource.RLIMIT_AS)
    if not CONTROL:
        # With large stacks, starting a thread is the only thing that the limit refuses.
        threading.stack_size(256 << 20)
        used = int(pathlib.Path("/proc/self/statm").read_text().split()[0]) * resource.getpagesize()
        resource.setrlimit(resource.RLIMIT_AS, (used + (8 << 30), limits[1]))
    gate, slow = nap.remote(1), nap.remote(4).future()
    futures = [nap.remote(gate).future() for _ in range(200)]
    for future in futures:
        future.add_done_callback(lambda _: time.sleep(0.5))
    concurrent.futures.wait([slow, *futures], timeout=40)
    resource.setrlimit(resource.RLIMIT_AS, limits)
    threading.stack_size(0)

    problems = {
        f"a good task's future has {each.exception()!r}"
        for each in [slow, *futures]
        if each.done() and each.exception()
    }
    later = nap.remote(0.2)
    if concurrent.futures.wait([later.future()], timeout=15).not_done:
        problems.add(f"a later future is still pending after 15 s, though get() gives {treadle.get(later, timeout=5)}")
    return "; ".join(sorted(problems))


if __name__ == "__main__":
    try:
        problem = main()
    except Exception:
        traceback.print_exc()
        print("the set-up failed")
        sys.exit(2)
    treadle.shutdown()
    print(f"BUG: {problem}" if problem else "ok: every future got its value")
    sys.exit(1 if problem else 0)
