"""Times the main job's maps with reducers that each read a random twentieth of their column.

It shows what the placement of second copies costs a job that reads only a few of its pieces.

python bench/sparse_readers.py [ADDRESS]
"""

import json
import random
import sys
import time
from array import array

import shuffle

import treadle

SIZE, READ = 2000, 100


def main() -> int:
    job = shuffle.Job(SIZE, SIZE, 2048, random.randrange(2**32))
    chosen = [random.sample(range(SIZE), READ) for _ in range(SIZE)]
    treadle.init(address=sys.argv[1] if sys.argv[1:] else None)
    map_task = treadle.remote(num_returns=SIZE)(shuffle.make_pieces)
    reduce_task = treadle.remote(lambda *pieces: shuffle.summarise(shuffle.checksums(pieces)))

    started = time.perf_counter()
    rows = [map_task.remote(job, index) for index in range(SIZE)]
    found = treadle.get([reduce_task.remote(*(rows[row][column] for row in chosen[column])) for column in range(SIZE)])
    seconds = time.perf_counter() - started

    row_checksums = treadle.remote(shuffle.row_checksums)
    sums = treadle.get([row_checksums.remote(job, index) for index in range(SIZE)])
    expected = [shuffle.summarise(array("I", (sums[row][column] for row in chosen[column]))) for column in range(SIZE)]
    print(json.dumps({"wall_s": round(seconds, 3), "correct": found == expected}))
    return 0 if found == expected else 1


if __name__ == "__main__":
    sys.exit(main())
