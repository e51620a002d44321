"""pyarrow's own pickle of a small table holds the rows of those that were read with it. With `--control`, it is read alone."""

import pickle
import sys

import pyarrow as pa

import treadle

with treadle.init(num_cpus=1, object_store_memory=64 << 20):
    refs = [treadle.put(pa.table({"name": [f"customer {number}"]})) for number in range(20)]
    first = treadle.get(refs[:1] if "--control" in sys.argv else refs)[0]
if (count := pickle.dumps(first).count(b"customer")) > 1:
    print(f"BUG: the pickle of one row holds {count}")
    sys.exit(1)
print("ok: the pickle holds only the table's own row")
