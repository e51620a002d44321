"""Train's local files and its placement groups. Treadle's nodes clear up both."""

import functools
import tempfile
from typing import Any

from treadle._runtime_env import task_folder


@functools.cache
def _drivers_folder() -> tempfile.TemporaryDirectory[str]:
    return tempfile.TemporaryDirectory(prefix="treadle-train-", ignore_cleanup_errors=True)


def _staging_folder() -> str:
    """Trials work here, and the driver gathers their results here before it copies them to `storage_path`."""
    return task_folder.trials_folder() or _drivers_folder().name


def _replace_session_folder(constants: Any) -> None:
    constants._get_ray_train_session_dir = _staging_folder


def _start_no_cleaner(module: Any) -> None:
    """Train would start an actor that asks every node, each second, whether the controller lives, so as to remove its
    group afterwards. Here a group ends with its creator, and a controller that is merely silent should keep its group.
    """
    cleaner = module.PlacementGroupCleanerCallback
    del cleaner.after_controller_start, cleaner.after_worker_group_start


PATCHES = {
    "ray.train.constants": _replace_session_folder,
    "ray.train.v2._internal.callbacks.placement_group_callback": _start_no_cleaner,
}
