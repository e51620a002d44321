"""Refuses, by name."""

from treadle.exceptions import UnsupportedError

raise UnsupportedError("Treadle does not support util.queue. Use an async actor that holds an asyncio.Queue.")
