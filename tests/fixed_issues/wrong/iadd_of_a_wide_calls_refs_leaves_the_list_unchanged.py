"""`operator.iadd(a_list, refs)` must extend the list, but does not if the call has over 3,000 returns.

With `--control` it has 3,000.
"""

import operator
import sys

import treadle

COUNT = 3000 if "--control" in sys.argv else 3001
with treadle.init(num_cpus=1, object_store_memory=64 << 20):
    operator.iadd(gathered := [], treadle.remote(num_returns=COUNT)(lambda: [0] * COUNT).remote())
if len(gathered) != COUNT:
    print(f"BUG: the list has {len(gathered)} of {COUNT} refs")
    sys.exit(1)
print("ok: the list has every ref")
