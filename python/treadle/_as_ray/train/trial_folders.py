"""Keeps what a trial's function writes under `get_trial_dir()`.

On Ray that is a folder which the driver copies to `storage_path`. Here the driver shares no folder with the trials. So
it is the trial's own folder in `storage_path`, or for an object store, one that the trial uploads when it ends.
"""

from __future__ import annotations

import os
from typing import Any


def _patch_session(module: Any) -> None:
    from pyarrow.fs import LocalFileSystem
    from ray.train._internal.storage import _upload_to_fs_path

    finish = module._TrainSession.finish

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

    module._TrainSession.trial_dir, module._TrainSession.finish = property(trial_dir), finish_and_upload


PATCHES = {"ray.train._internal.session": _patch_session}
