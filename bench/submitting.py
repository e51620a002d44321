"""Prints the driver's CPU time for submitting a shuffle of SIZE x SIZE. No task can start, so nothing else is counted.

python submitting.py 10000
"""

import json
import sys
import time

import treadle


def main(size: int) -> None:
    treadle.init(num_cpus=1)
    gate = treadle.remote(lambda: time.sleep(9999)).remote()
    make, take = treadle.remote(num_returns=size)(lambda gate: None), treadle.remote(lambda *pieces: None)
    began = time.process_time()
    rows = [make.remote(gate) for _ in range(size)]
    results = [take.remote(*column) for column in zip(*rows, strict=True)]
    del rows
    seconds = time.process_time() - began
    print(
        json.dumps(
            {"tasks": 2 * len(results), "cpu_s": round(seconds, 2), "ns_a_piece": round(seconds / size**2 * 1e9)}
        )
    )


if __name__ == "__main__":
    main(int(sys.argv[1]))
