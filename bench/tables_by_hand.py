"""The job of tables.py, with each Arrow slice turned into IPC bytes by hand. The plain program should match this.

It takes the options of tables.py that apply to Arrow, and has the same floor and the same check of the answer.
"""

import sys
from typing import Any

import pyarrow as pa
import tables


def to_bytes(piece: pa.Table) -> bytes:
    # An empty slice is left out, because the IPC writer would keep the whole buffer of its string column.
    return piece.to_batches()[0].serialize().to_pybytes() if len(piece) else b""


def shuffle(ray: Any, job: tables.Job) -> list[Any]:
    schema = tables.make_table(job, 0)[0].schema

    @ray.remote(num_returns=job.size)
    def map_task(index: int) -> list[bytes]:
        return [to_bytes(piece) for piece in tables.split(job, *tables.make_table(job, index))]

    @ray.remote
    def reduce_task(*pieces: bytes) -> Any:
        batches = [pa.ipc.read_record_batch(piece, schema) for piece in pieces if piece]
        return tables.summarise(pa.Table.from_batches(batches, schema).combine_chunks())

    rows = [map_task.remote(index) for index in range(job.size)]
    return ray.get([reduce_task.remote(*column) for column in zip(*rows, strict=True)])


if __name__ == "__main__":
    tables.shuffle = shuffle
    sys.exit(tables.main())
