"""The module from which Ray programs import `ObjectRef` for their type annotations."""

from treadle._native import ObjectRef

__all__ = ["ObjectRef"]
