"""A dataframe is built with `resume=False`, and computed inside `resume=True`. The next life must run it again.
With `--control` it is an array.
"""

import os
import subprocess
import sys

from faultkit import Fleet

SCRIPT = """
import sys, dask, dask.array, dask.dataframe, pandas, treadle, treadle.util.dask
treadle.init(resume="rates")
add_rate = lambda part: part + int(open("rate").read())
zeros = pandas.Series([0, 0])
with dask.annotate(resume=False):
    if "--control" in sys.argv:
        rates = dask.array.from_array(zeros.values, chunks=1).map_blocks(add_rate, dtype=int)
    else:
        rates = dask.dataframe.from_pandas(zeros, npartitions=2).map_partitions(add_rate, meta=zeros[:0])
with dask.annotate(resume=True):
    print(rates.sum().compute(scheduler=treadle.util.dask.get))
sys.exit(3)
"""

with Fleet() as fleet:
    [node] = fleet.start()
    (project := fleet.folder / "project").mkdir()
    (project / "night.py").write_text(SCRIPT)
    totals = []
    for rate in "12":
        (project / "rate").write_text(rate)
        command, variables = [sys.executable, "night.py", *sys.argv[1:]], os.environ | {"TREADLE_ADDRESS": node.address}
        done = subprocess.run(command, cwd=project, env=variables, capture_output=True, text=True, timeout=100)
        assert done.returncode == 3, done
        totals.append(int(done.stdout))
assert totals in ([2, 2], [2, 4]), totals
print("ok: the work that declined ran again" if totals == [2, 4] else "BUG: the second life has the first one's total")
sys.exit(int(totals != [2, 4]))
