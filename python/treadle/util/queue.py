"""Treadle has no distributed `Queue`. Importing this module raises an error that says what to use instead."""

from treadle.exceptions import UnsupportedError

raise UnsupportedError("Treadle does not support util.queue. Use an async actor that holds an asyncio.Queue.")
