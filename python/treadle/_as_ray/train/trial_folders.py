"""Keeps what a trial's function writes under `get_trial_dir()`.

On Ray that is a folder which the driver copies to `storage_path`. Here the driver shares no folder with the trials. So
it is the trial's own folder in `storage_path`, or for an object store, one that the trial uploads when it ends.
"""

from __future__ import annotations

import copy
import os
import re
import shutil
import tempfile
from pathlib import Path
from typing import Any

from treadle._runtime_env.task_folder import scratch_folder


def _patch_session(module: Any) -> None:
    from pyarrow.fs import LocalFileSystem
    from ray.train._internal.storage import _upload_to_fs_path

    finish, report = module._TrainSession.finish, module._TrainSession.report

    def trial_dir(session: Any) -> Any:
        storage, folder = session.storage, session.trial_info.logdir
        folder = storage.trial_fs_path if isinstance(storage.storage_filesystem, LocalFileSystem) else folder
        os.makedirs(folder, exist_ok=True)
        session._folder_to_upload = None if folder == storage.trial_fs_path else folder
        return folder

    def finish_and_upload(session: Any, *arguments: Any, **options: Any) -> Any:
        try:
            return finish(session, *arguments, **options)
        finally:
            if folder := vars(session).pop("_folder_to_upload", None):
                _upload_to_fs_path(folder, session.storage.storage_filesystem, session.storage.trial_fs_path)

    def report_a_copy(session: Any, metrics: Any, checkpoint: Any = None) -> Any:
        """Tune copies checkpoints to the trial's folder. One from there would take in the others, or erase itself."""
        own = Path(session.storage.trial_fs_path).resolve()
        is_local = checkpoint and isinstance(checkpoint.filesystem, LocalFileSystem)
        if not is_local or not (source := Path(checkpoint.path).resolve()).is_relative_to(own):
            return report(session, metrics, checkpoint)

        def earlier_checkpoints(parent: str, names: list[str]) -> list[str]:
            return [name for name in names if Path(parent) == own and re.fullmatch(r"checkpoint_\d{6,}", name)]

        with tempfile.TemporaryDirectory(dir=scratch_folder()) as scratch:
            checkpoint = copy.copy(checkpoint)
            checkpoint.path = shutil.copytree(source, f"{scratch}/checkpoint", ignore=earlier_checkpoints)
            return report(session, metrics, checkpoint)

    module._TrainSession.report = report_a_copy
    module._TrainSession.trial_dir, module._TrainSession.finish = property(trial_dir), finish_and_upload


PATCHES = {"ray.train._internal.session": _patch_session}
