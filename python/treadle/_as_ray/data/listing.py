"""Lets the task that lists a dataset's files survive the loss of a node.

That task gives files in the order in which its threads and actors answer, so its retry would diverge. And those actors,
which read Parquet's footers and keep nothing, are not restarted.
"""

from __future__ import annotations

import functools
from typing import Any

# This is limited, since a file may be what kills its reader.
_RETRIES = 3


def _list_in_order(module: Any) -> None:
    list_files = module.list_files_for_each_block

    @functools.wraps(list_files)
    def list_in_order(*args: Any, **kwargs: Any) -> Any:
        return list_files(*args, **kwargs | {"preserve_order": True})

    module.list_files_for_each_block = list_in_order


def _restart_readers(module: Any) -> None:
    module.FooterReaderActor = module.FooterReaderActor.options(max_restarts=_RETRIES, max_task_retries=_RETRIES)


PATCHES = {
    "ray.data._internal.datasource_v2.common.listing_utils": _list_in_order,
    "ray.data._internal.datasource_v2.formats.parquet.footer_reader": _restart_readers,
}
