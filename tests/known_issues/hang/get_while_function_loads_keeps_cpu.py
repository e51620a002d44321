"""Two tasks on a node of two CPUs use a function from a module that calls `get` on a task of its own when it is
imported. A task that is blocked in `get` must give up its CPU, so that they all finish, as they do on Ray
(docs/ray.md, "A task's CPUs while it is blocked in get or wait"). The control imports the same module in the task's
body, and not while the function is unpickled.
"""

import pathlib
import sys
import tempfile
import traceback

import treadle

CONTROL = "--control" in sys.argv

MODULE = """
import treadle

RATE = treadle.get(treadle.remote(lambda: 7).remote())

def convert(amount):
    return amount * RATE
"""


def import_in_body():
    from rates import convert

    return convert(2)


def main():
    with tempfile.TemporaryDirectory() as folder:
        pathlib.Path(folder, "rates.py").write_text(MODULE)
        sys.path.insert(0, folder)
        treadle.init(num_cpus=2, object_store_memory=200e6)
        from rates import convert

        task = treadle.remote(import_in_body if CONTROL else lambda: convert(2))
        try:
            assert treadle.get([task.remote(), task.remote()], timeout=40) == [14, 14]
        except treadle.exceptions.GetTimeoutError:
            free = treadle.available_resources().get("CPU", 0)
            return (
                f"after 40 s both tasks are still blocked in get(), and {free:g} of 2 CPUs are free for their children"
            )


if __name__ == "__main__":
    try:
        problem = main()
    except Exception:
        traceback.print_exc()
        print("the set-up failed")
        sys.exit(2)
    treadle.shutdown()
    print(f"BUG: {problem}" if problem else "ok: the tasks finished")
    sys.exit(1 if problem else 0)
