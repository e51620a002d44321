"""Treadle exports no metrics of a program's own. Importing this module raises an error that says what to use."""

from treadle.exceptions import UnsupportedError

raise UnsupportedError("Treadle does not support util.metrics. Serve your own metrics with prometheus_client.")
