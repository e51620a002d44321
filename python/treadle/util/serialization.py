"""The module in which Ray defines the two functions that `treadle.util` also exports."""

from treadle._serialization.pickling import deregister_serializer, register_serializer

__all__ = ["deregister_serializer", "register_serializer"]
