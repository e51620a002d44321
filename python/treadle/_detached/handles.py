"""Handles to detached actors. All of a process's calls to one such actor go through one proxy, in order.

A thread points each proxy at the actor of the next keeper. It asks the registry only while the last keeper is in doubt.
"""

from __future__ import annotations

import contextlib
import threading
import time
from typing import Any, NamedTuple

from treadle import _native
from treadle._detached import entries, names
from treadle._options import Options
from treadle._session import lifecycle
from treadle._submission.actor_handle import ActorHandle, ActorMethod
from treadle._threads import DaemonThread
from treadle.exceptions import RayError

_LOOK_EVERY_SECONDS = 0.05
_ASK_EVERY_SECONDS = 0.5
# After this long with no new keeper, the nodes are asked whether there will be one.
_SUCCESSOR_SECONDS = 8
_ENDED = "it was killed, or has ended with its keeper, whose job `treadle jobs --all` lists"


class Identity(NamedTuple):
    key: str
    id: str
    may_move: bool


class _Proxy:
    def __init__(self, identity: Identity, target: str) -> None:
        self.identity, self.target = identity, target
        self.ref = _native.create_proxy()
        self._trusted_at = self._next_question_at = time.monotonic()

    def __reduce__(self) -> tuple[Any, ...]:
        return proxy_for, (self.identity, self.target)

    def follow(self) -> bool:
        """Returns whether the actor may still live."""
        doubt, now = _native.doubt_about_proxy(self.ref), time.monotonic()
        if not (self.target and self.identity.may_move):
            return bool(self.target) and doubt != "ended"
        if doubt is None:
            self._trusted_at = now
        elif now >= self._next_question_at:
            self._next_question_at = now + _ASK_EVERY_SECONDS
            if now - self._trusted_at > _SUCCESSOR_SECONDS:
                self._trusted_at = now
                DaemonThread(self._clear_up, "treadle-detached").start()
            entry = entries.read(self.identity.key)
            if entry is None or entry.id != self.identity.id or entry.state != "kept":
                return False
            self.point_at(entry.target)
        return True

    def point_at(self, target: str) -> None:
        self.target = target
        _native.point_proxy(self.ref, target)

    def _clear_up(self) -> None:
        lifecycle.never_start_a_job()
        with contextlib.suppress(RayError):
            names.find(self.identity.key, self.identity.id)


class _Follower:
    """Keeps a session's proxies until their actors have ended, since a call may outlast every handle."""

    def __init__(self) -> None:
        self._proxies: dict[str, _Proxy] = {}
        self._has_thread = threading.Lock()

    def proxy(self, identity: Identity, target: str) -> _Proxy:
        if (proxy := self._proxies.get(identity.id)) is None:
            # Only the proxy that wins a race between threads may be pointed at the actor.
            proxy = self._proxies.setdefault(identity.id, made := _Proxy(identity, target))
            if proxy is made and target:
                proxy.point_at(target)
            if self._has_thread.acquire(blocking=False):
                lifecycle.reset_at_shutdown(self)
                DaemonThread(self._follow, "treadle-detached").start()
        return proxy

    def end(self, proxy: _Proxy) -> None:
        _native.end_proxy(proxy.ref, _ENDED)
        if self._proxies.get(proxy.identity.id) is proxy:
            self._proxies.pop(proxy.identity.id, None)

    def _follow(self) -> None:
        lifecycle.never_start_a_job()
        while _follower is self:
            for proxy in self._proxies.copy().values():
                with contextlib.suppress(RayError):  # Callers get errors of their own while the registry is silent.
                    if not proxy.follow():
                        self.end(proxy)
            time.sleep(_LOOK_EVERY_SECONDS)

    def _end_session(self) -> None:
        global _follower
        _follower = _Follower()


_follower = _Follower()


def proxy_for(identity: Identity, target: str) -> _Proxy:
    """`target` is where the actor was last known to be. It is empty if the actor has ended."""
    lifecycle.ensure_connected()
    return _follower.proxy(identity, target)


class DetachedHandle(ActorHandle[Any]):
    """It is pickled as plain data, and so works in any job of the cluster for as long as the actor lives."""

    def __init__(self, proxy: _Proxy, interface: bytes) -> None:
        self._treadle_proxy = proxy
        super().__init__(proxy.ref, interface)

    def _treadle_method(self, name: str) -> ActorMethod:
        return _DetachedMethod(self._treadle_proxy, self._treadle_interface, name, {})

    def _treadle_kill(self, may_restart: bool) -> None:
        key, holder, may_move = self._treadle_proxy.identity
        if may_restart and may_move and (entry := names.find(key, holder)):
            self._treadle_proxy.point_at(entry.target)
        super()._treadle_kill(may_restart)
        if not (may_restart and may_move):
            _follower.end(self._treadle_proxy)  # If the kill fails, later handles must reach the actor.
            names.end(key, holder)

    @property
    def _actor_id(self) -> bytes:
        return bytes.fromhex(self._treadle_proxy.identity.id)

    def __reduce__(self) -> tuple[Any, ...]:
        return DetachedHandle, (self._treadle_proxy, self._treadle_interface)


class _DetachedMethod(ActorMethod):
    def __init__(self, proxy: _Proxy, interface: bytes, name: str, options: Options) -> None:
        self._proxy = proxy
        super().__init__(proxy.ref, interface, name, options)

    def _with_options(self, options: Options) -> ActorMethod:
        return _DetachedMethod(self._proxy, self._interface, self._name, options)

    def __reduce__(self) -> tuple[Any, ...]:
        return _DetachedMethod, (self._proxy, self._interface, self._name, self._options)
