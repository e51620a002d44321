"""Escapes text that comes from tasks, such as names and printed lines, so that it cannot control a terminal."""

import re

# This matches every control character except a tab and the start of a colour code. The others could move the cursor,
# retitle the window or hide a line's label.
_CONTROL = re.compile(r"(?!\x1b\[[0-9;]*m)[\x00-\x08\x0a-\x1f\x7f-\x9f]")


def escape_for_terminal(text: str) -> str:
    """Returns `text` on one line, with its control characters escaped. Colours are kept, and are reset at the end."""
    escaped = _CONTROL.sub(lambda found: f"\\x{ord(found[0]):02x}", text)
    return escaped + "\x1b[0m" if "\x1b" in escaped else escaped
