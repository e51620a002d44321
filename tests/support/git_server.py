"""Serves a package's git repository on loopback, to those who have its login."""

import base64
import contextlib
import http.server
import threading
from collections.abc import Iterator
from pathlib import Path

from support import wheels
from support.strangers import as_stranger
from support.tools import check


@contextlib.contextmanager
def private_repository(folder: Path, login: str) -> Iterator[tuple[str, list[str]]]:
    """Serves version 1.0 of `weft`. Gives its host and path, and what another user saw in `ps` at each request."""
    project, seen = wheels.source_project(folder, "weft", "__version__ = '1.0'"), []
    for command in (["init"], ["add", "."], ["commit", "-m", "first"], ["update-server-info"]):
        check("git", "-C", project, "-c", "user.name=a", "-c", "user.email=a@example.com", *command)

    class Repository(http.server.SimpleHTTPRequestHandler):
        def translate_path(self, path: str) -> str:
            return f"{project}/.git/{path.removeprefix('/weft.git/').partition('?')[0]}"

        def do_GET(self) -> None:
            seen.append(as_stranger("cat /proc/[0-9]*/cmdline"))
            if self.headers["Authorization"] == f"Basic {base64.b64encode(login.encode()).decode()}":
                return super().do_GET()
            self.send_response(401)
            self.send_header("WWW-Authenticate", "Basic")
            self.end_headers()

    with http.server.ThreadingHTTPServer(("127.0.0.1", 0), Repository) as server:
        threading.Thread(target=server.serve_forever).start()
        try:
            yield f"127.0.0.1:{server.server_port}/weft.git", seen
        finally:
            server.shutdown()
