"""The error of the listing calls, in the module where Ray has it."""

from treadle.exceptions import RayError


class RayStateApiException(RayError):
    """A listing would be incomplete. With `raise_on_missing_output=False`, the call returns what it has found."""
