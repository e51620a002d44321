"""A TCP forwarder, like an SSH tunnel or a load balancer, that can drop its connections."""

import contextlib
import queue
import socket
import threading
import time
from collections.abc import Iterator
from typing import Self

from faultkit.network import Host

_CHUNK_BYTES = 1 << 18
_CONNECT_S = 5
_TRICKLE_BYTES = 4096


class Forwarder:
    """Forwards connections from its `address` to `target`, an "ip:port" that may be changed. Use it in a `with`.

    It runs on `host`, or else on the calling thread's loopback interface.
    """

    def __init__(self, target: str, host: Host | None = None) -> None:
        self.target = target
        self.connections_made = 0
        self._is_refusing = False
        self._bytes_per_s: int | None = None
        self._sockets: set[socket.socket] = set()
        self._lock = threading.Lock()
        with host.entered() if host else contextlib.nullcontext():
            self._listener = socket.create_server((host.ip if host else "127.0.0.1", 0))
            self._acceptor = threading.Thread(target=self._accept, daemon=True)
            self._acceptor.start()
        self.address = "{}:{}".format(*self._listener.getsockname())

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *exception: object) -> None:
        self._is_refusing = True
        _shut_down(self._listener)
        self._acceptor.join()
        self._listener.close()
        self.drop_connections()

    def drop_connections(self) -> int:
        """Closes both ends of every connection, and returns how many there were. New connections work at once."""
        with self._lock:
            for each in self._sockets:
                _shut_down(each)
            return len(self._sockets) // 2

    @contextlib.contextmanager
    def refusing(self) -> Iterator[None]:
        """Drops every connection, and meanwhile closes each new one as soon as it is made."""
        self._is_refusing = True
        self.drop_connections()
        try:
            yield
        finally:
            self._is_refusing = False

    @contextlib.contextmanager
    def trickling(self, bytes_per_s: int) -> Iterator[None]:
        """Meanwhile passes bytes on at this rate in each direction. It takes in the rest at once, and buffers it."""
        self._bytes_per_s = bytes_per_s
        try:
            yield
        finally:
            self._bytes_per_s = None

    def _accept(self) -> None:
        with contextlib.suppress(OSError):  # The listener has been shut down.
            while True:
                threading.Thread(target=self._forward, args=[self._listener.accept()[0]], daemon=True).start()

    def _forward(self, near: socket.socket) -> None:
        ip, _, port = self.target.rpartition(":")
        with near, contextlib.suppress(OSError):
            if not self._is_refusing:
                with socket.create_connection((ip, int(port)), _CONNECT_S) as far:
                    far.settimeout(None)
                    self._join(near, far)

    def _join(self, near: socket.socket, far: socket.socket) -> None:
        with self._lock:
            if self._is_refusing:
                return
            self._sockets |= {near, far}
            self.connections_made += 1
        replies = threading.Thread(target=self._copy, args=[far, near], daemon=True)
        replies.start()
        self._copy(near, far)
        replies.join()
        with self._lock:
            self._sockets -= {near, far}

    def _copy(self, source: socket.socket, sink: socket.socket) -> None:
        backlog: queue.Queue[bytes] = queue.Queue()
        sender = threading.Thread(target=self._send, args=[backlog, source, sink], daemon=True)
        sender.start()
        with contextlib.suppress(OSError):
            while chunk := source.recv(_CHUNK_BYTES):
                backlog.put(chunk)
                if not self._bytes_per_s:
                    backlog.join()
        backlog.put(b"")
        sender.join()
        _shut_down(source)
        _shut_down(sink)

    def _send(self, backlog: queue.Queue[bytes], source: socket.socket, sink: socket.socket) -> None:
        with contextlib.suppress(OSError):
            sink.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        while chunk := backlog.get():
            try:
                while chunk and (rate := self._bytes_per_s):
                    drop, chunk = chunk[:_TRICKLE_BYTES], chunk[_TRICKLE_BYTES:]
                    sink.sendall(drop)
                    time.sleep(len(drop) / rate)
                sink.sendall(chunk)
            except OSError:
                _shut_down(source)
            backlog.task_done()


def _shut_down(connection: socket.socket) -> None:
    with contextlib.suppress(OSError):
        connection.shutdown(socket.SHUT_RDWR)
