"""Names and lines are written by others, who must not get to send commands to the reader's terminal."""

import re

# Colours pass. Other control characters could move the cursor, retitle the window or hide the label.
_CONTROL = re.compile(r"(?!\x1b\[[0-9;]*m)[\x00-\x08\x0a-\x1f\x7f-\x9f]")


def harmless(text: str) -> str:
    """`text` on one line, with nothing in it that a terminal would obey but colours, which end where it does."""
    escaped = _CONTROL.sub(lambda found: f"\\x{ord(found[0]):02x}", text)
    return escaped + "\x1b[0m" if "\x1b" in escaped else escaped
