"""`RuntimeEnv`, which is the `runtime_env` option as a class."""

from __future__ import annotations

import json
from typing import Any, Self

__all__ = ["RuntimeEnv"]


class RuntimeEnv(dict[str, Any]):
    """A dict of the fields of a `runtime_env`. The call that is given it checks the fields."""

    def __init__(self, **fields: Any) -> None:
        super().__init__({name: value for name, value in fields.items() if value is not None})

    def set(self, name: str, value: Any) -> None:
        self[name] = value

    def to_dict(self) -> dict[str, Any]:
        return dict(self)

    def serialize(self) -> str:
        return json.dumps(self, sort_keys=True, default=str)

    @classmethod
    def deserialize(cls, serialized_runtime_env: str) -> Self:
        return cls(**json.loads(serialized_runtime_env))

    def env_vars(self) -> dict[str, str]:
        return dict(self.get("env_vars", {}))

    def working_dir(self) -> str:
        return str(self.get("working_dir", ""))

    def py_modules(self) -> list[Any]:
        return list(self.get("py_modules", []))
