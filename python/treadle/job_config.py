"""A job's settings as one object, which `init` takes as `job_config`."""

from __future__ import annotations

from collections.abc import Mapping, Sequence
from typing import Any

from treadle.exceptions import UnsupportedError


class JobConfig:
    """A job's settings. The `runtime_env` and `namespace` keywords of `init` replace the values given here.

    `code_search_path` lists folders on the nodes from which workers import. `metadata` is kept for the program's own
    use, and Treadle does not read it.
    """

    def __init__(
        self,
        jvm_options: Sequence[str] | None = None,
        code_search_path: Sequence[str] | None = None,
        runtime_env: Mapping[str, Any] | None = None,
        *,
        metadata: Mapping[str, str] | None = None,
        ray_namespace: str | None = None,
        default_actor_lifetime: str = "non_detached",
    ) -> None:
        if jvm_options:
            raise UnsupportedError("Treadle does not support jvm_options, because all of its workers run Python.")
        if not isinstance(code_search_path, list | tuple | None):
            raise TypeError(f"code_search_path must be a list of folders, not {type(code_search_path).__name__}.")
        self.code_search_path = list(code_search_path or ())
        self.metadata = dict(metadata or {})
        self.ray_namespace = ray_namespace
        self.set_runtime_env(runtime_env)
        self.set_default_actor_lifetime(default_actor_lifetime)

    def set_metadata(self, key: str, value: str) -> None:
        self.metadata[key] = value

    def set_runtime_env(self, runtime_env: Mapping[str, Any] | None, validate: bool = False) -> None:
        """Replaces the job's `runtime_env`. `init` checks the value, whatever `validate` says."""
        self.runtime_env = runtime_env or {}

    def set_ray_namespace(self, ray_namespace: str) -> None:
        self.ray_namespace = ray_namespace

    def set_default_actor_lifetime(self, default_actor_lifetime: str) -> None:
        """Accepts only "non_detached". An actor is detached only if its own options say so."""
        if default_actor_lifetime == "detached":
            raise UnsupportedError("Treadle does not support a detached default. Give each actor lifetime='detached'.")
        if default_actor_lifetime != "non_detached":
            raise ValueError(f"default_actor_lifetime must be 'non_detached', not {default_actor_lifetime!r}.")

    @classmethod
    def from_json(cls, job_config_json: Mapping[str, Any]) -> JobConfig:
        """Makes a configuration from a dict whose keys are the names of the constructor's parameters."""
        return cls(**job_config_json)
