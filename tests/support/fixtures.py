"""Clusters of real node processes, and the check that nothing outlives them."""

from collections.abc import Callable, Iterator
from pathlib import Path

import pytest

import treadle
from support import MIB, ON_RAY, command, leaks
from support.signals import Gate, Log
from treadle.cluster_utils import Cluster

_LABELS = {"a": {"zone": "a", "disk": "ssd"}, "b": {"zone": "b"}}
_shared_cluster_is_up = False


@pytest.fixture(autouse=True)
def _no_leaks() -> Iterator[None]:
    """Fails a test that leaves a process or a file behind.

    While a module's tests share a cluster, the check waits until the module ends. It is skipped on Ray, which keeps its
    logs.
    """
    yield
    treadle.shutdown()
    if not ON_RAY and not _shared_cluster_is_up:
        leaks.assert_none()


@pytest.fixture
def home() -> Path:
    """This process's $TREADLE_HOME."""
    return leaks.HOME


@pytest.fixture(scope="module")
def shared_cluster() -> Iterator[Cluster]:
    """Three nodes of two CPUs, for a whole module. Each has 100 of a resource of its own: "a", "b" and "c".

    The nodes "a" and "b" also have labels.
    """
    global _shared_cluster_is_up
    cluster = Cluster()
    _shared_cluster_is_up = True
    try:
        for name in "abc":
            cluster.add_node(num_cpus=2, resources={name: 100}, labels=_LABELS.get(name), object_store_memory=512 * MIB)
        cluster.wait_for_nodes()
        yield cluster
    finally:
        cluster.shutdown()
        _shared_cluster_is_up = False
    if not ON_RAY:
        leaks.assert_none()


@pytest.fixture
def job(shared_cluster: Cluster) -> Iterator[None]:
    """Makes the test the driver of a fresh job on the shared cluster."""
    treadle.init(address=shared_cluster.address)
    yield
    treadle.shutdown()


@pytest.fixture
def cluster() -> Iterator[Cluster]:
    """A cluster of the test's own, with no nodes yet."""
    cluster = Cluster()
    yield cluster
    treadle.shutdown()
    cluster.shutdown()


@pytest.fixture
def down() -> Iterator[None]:
    """Stops the nodes that the test starts with the command line."""
    yield
    treadle.shutdown()
    command.run("down")


@pytest.fixture
def gate(tmp_path: Path) -> Gate:
    return Gate(tmp_path / "gate")


@pytest.fixture
def log(tmp_path: Path) -> Log:
    return Log(tmp_path / "log")


@pytest.fixture
def idempotent_job(monkeypatch: pytest.MonkeyPatch) -> None:
    """Has the test's tasks started again after 2 s of silence. It must come before the test's driver connects."""
    monkeypatch.setenv("TREADLE_IDEMPOTENT", "1")


@pytest.fixture
def end_job(
    shared_cluster: Cluster, tmp_path: Path, monkeypatch: pytest.MonkeyPatch, capsys: pytest.CaptureFixture[str]
) -> Callable[[], str]:
    """Starts a job as if it had been submitted. Gives a function that ends it, and returns why it has failed."""
    (failures := tmp_path / "failures").touch()
    monkeypatch.setenv("TREADLE_JOB_FAILURES", str(failures))
    treadle.init(shared_cluster.address)

    def end() -> str:
        treadle.shutdown()
        assert ("A last call may be lost" in capsys.readouterr().err) == bool(failures.read_text())
        return failures.read_text()

    return end
