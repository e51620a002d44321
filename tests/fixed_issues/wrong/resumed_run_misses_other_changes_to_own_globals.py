"""A task changes the state of one of the program's own modules by its argument, and a later task that reads it is adopted although the
argument has changed (R1). `--control` uses a plain dict.

docs/resume.md: a task reruns if "an earlier task of its worker changed a global of one of your own modules". 9677b56d has it too.
Cause: `own_globals` surveys anew after any import, and takes all beyond `_MOST_IN_ALL` for unchanged.
"""

import sys, tempfile
from pathlib import Path
from faultkit import Fleet
from support.runs import named_run

# The module, how one task sets the value, and how the next reads it.
CASES = {
    "an imported plugin": ("RATES = {}", "__import__('one' if n == 1 else 'two')", "state.RATES['rate']"),
    "a small dict after 25 tables": (
        "".join(f"T{i} = list(range(900))\n" for i in range(25)) + "RATES = {}",
        "state.RATES['rate'] = n",
        "state.RATES['rate']",
    ),
}
if "--control" in sys.argv:
    CASES = {"a small dict": ("RATES = {}", "state.RATES['rate'] = n", "state.RATES['rate']")}
SCRIPT = """
def names_the_plugins():
    import one, two
def configure(n):
    import state
    {}
def compute():
    import state
    return {}, bytes(LARGE)
treadle.get(treadle.remote(configure).remote(LIFE))
print(treadle.get(ref := treadle.remote(compute).remote())[0])
crash_in(1)
"""
stale = []
with Fleet() as fleet:
    [node] = fleet.start(1, cpus=1)
    for name, (module, *steps) in CASES.items():
        with tempfile.TemporaryDirectory() as folder, named_run(node.address, Path(folder)) as run:
            Path(folder, "state.py").write_text(module)
            for rate, plugin in enumerate(["one", "two"], 1):
                Path(folder, f"{plugin}.py").write_text(f"import state; state.RATES['rate'] = {rate}")
            assert run.live(SCRIPT.format(*steps), -9).stdout == "1\n"
            if run.live(SCRIPT.format(*steps)).stdout != "2\n":
                stale.append(name)
print(
    f"BUG: the second life has the first one's value with: {', '.join(stale)}"
    if stale
    else "ok: the answers were right"
)
sys.exit(bool(stale))
