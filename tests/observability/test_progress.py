"""Tests `progress` in a real terminal and in a real notebook kernel."""

import contextlib
import os
import pty
import subprocess
import sys
import termios

import pytest

import treadle
from support.tasks import echo, fail

pytestmark = pytest.mark.treadle_only("progress")


def test_every_return_counts_and_failures_are_counted_but_not_raised(job, capsys):
    three = treadle.remote(num_returns=3)(lambda: (1, 2, 3)).remote()
    treadle.progress([*three, echo.remote(1), fail.remote(), treadle.put(1)], "mixed")
    last = capsys.readouterr().err.split("\r")[-1]
    assert last.startswith("mixed: 100%")
    assert "6/6" in last
    assert "1 failed" in last
    treadle.progress([])
    with pytest.raises(TypeError, match="ObjectRef"):
        treadle.progress([1])


def test_a_terminal_sees_the_bar_move(shared_cluster, gate):
    program = f"""if True:
        import pathlib, treadle
        from support.signals import Gate
        from support.tasks import after, echo
        treadle.init({shared_cluster.address!r})
        treadle.progress([echo.remote(1), after.remote(Gate(pathlib.Path({str(gate.path)!r})))])
    """
    terminal, far_end = pty.openpty()
    termios.tcsetwinsize(far_end, (24, 80))
    with (
        subprocess.Popen([sys.executable, "-c", program], stderr=far_end) as process,
        open(terminal, "rb", 0) as screen,
    ):
        os.close(far_end)
        drawn = b""
        with contextlib.suppress(OSError):  # Reading a terminal fails once its other end is closed.
            while chunk := screen.read(4096):
                drawn += chunk
                if b"1/2" in drawn:
                    gate.open()
    assert process.returncode == 0
    assert b"2/2" in drawn.rstrip().split(b"\r")[-1]


def test_a_notebook_gets_one_bar_that_updates_and_sees_what_tasks_print(shared_cluster, tmp_path, monkeypatch):
    from jupyter_client.manager import KernelManager

    for variable in ("IPYTHONDIR", "JUPYTER_RUNTIME_DIR"):
        monkeypatch.setenv(variable, str(tmp_path))
    cell = f"""if True:
        import treadle
        with treadle.init({shared_cluster.address!r}):
            hello = treadle.remote(lambda: print("hello"))
            treadle.progress([hello.remote() for _ in range(3)], "<script>")
    """
    # Over TCP, Jupyter picks ports a second before its kernel binds them, and another test's node may take one.
    manager = KernelManager(transport="ipc", ip=f"@treadle-test-kernel-{os.getpid()}")
    manager.start_kernel()
    client, messages = manager.client(), []
    try:
        client.start_channels()
        client.wait_for_ready(timeout=60)
        reply = client.execute_interactive(cell, output_hook=messages.append, timeout=60)
    finally:
        client.stop_channels()
        manager.shutdown_kernel()
    assert reply["content"]["status"] == "ok", reply["content"]
    bars = [message for message in messages if message["msg_type"].endswith("display_data")]
    assert [bar["msg_type"] for bar in bars].count("display_data") == 1
    assert bars[-1]["content"]["data"]["text/html"].startswith('&lt;script&gt; <progress value="3" max="3">')
    assert "".join(message["content"].get("text", "") for message in messages).count(") hello\n") == 3
