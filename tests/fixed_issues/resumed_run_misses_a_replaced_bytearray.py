"""A named run's task replaces a `bytearray` in a list of its module's, and the new one gets the old one's address. The next life adopts what a
later task read from it. `--control` uses `bytes`.

Cause: a `bytearray` was neither kept, watched nor hashed (_worker/own_globals.py).
"""

import signal, sys, traceback
from faultkit import Fleet
from support.runs import named_run

KIND = "bytes" if "--control" in sys.argv else "bytearray"
OK = "the second life read its own value"
SCRIPT = f"""
    import settings
    def load(salt):
        text = str(salt).encode() * 20_000
        settings.DATA[300] = None
        settings.DATA[300] = {KIND}(text)
    treadle.get(treadle.remote(load).remote(LIFE))
    ref = treadle.remote(lambda: (chr(settings.DATA[300][0]), bytes(LARGE))).remote()
    print(treadle.get(ref)[0])
    crash_in(1)
"""


def main():
    with Fleet() as fleet:
        (folder := fleet.folder / "program").mkdir()
        (folder / "settings.py").write_text(f"DATA = [{KIND}(20_000) for _ in range(600)]")
        with named_run(fleet.start(1, cpus=1)[0].address, folder) as run:
            assert run.live(SCRIPT, -signal.SIGKILL).stdout.strip() == "1"
            return (
                run.live(SCRIPT).stdout.strip() == "1"
                and "the second life was given what the first had left in a global"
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
