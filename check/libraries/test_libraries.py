"""Checks that the published Modin and Daft give right answers on Treadle. `make check-libraries` runs this file.

They need older releases of pandas and pyarrow than the other tests do, and so have an environment of their own.
"""

import subprocess
import sys
from collections.abc import Iterator
from pathlib import Path

import numpy as np
import pandas as pd
import pytest

from treadle.cluster_utils import Cluster

FILES, ORDERS_PER_FILE, CUSTOMERS = 8, 25_000, 5_000


@pytest.fixture
def tables(tmp_path: Path) -> Path:
    """Writes a table of customers and several files of orders. A few customers have most of the orders."""
    random = np.random.default_rng()
    (tmp_path / "orders").mkdir()
    for file in range(FILES):
        orders = {
            "order": np.arange(ORDERS_PER_FILE) + file * ORDERS_PER_FILE,
            "customer": random.zipf(1.2, ORDERS_PER_FILE) % CUSTOMERS,
            "cents": random.integers(10_000, size=ORDERS_PER_FILE),
        }
        pd.DataFrame(orders).to_parquet(tmp_path / f"orders/{file}.parquet", index=False)
    customers = {"customer": np.arange(CUSTOMERS), "region": random.choice(["north", "south", "väst"], CUSTOMERS)}
    pd.DataFrame(customers).to_csv(tmp_path / "customers.csv", index=False)
    return tmp_path


@pytest.fixture(params=["a node that the library starts", "a cluster"], autouse=True)
def _nodes(request: pytest.FixtureRequest, monkeypatch: pytest.MonkeyPatch) -> Iterator[None]:
    monkeypatch.setenv("DO_NOT_TRACK", "1")  # Daft would otherwise report each run to its authors.
    if request.param != "a cluster":
        monkeypatch.setenv("TREADLE_ADDRESS", "local")
        monkeypatch.setenv("MODIN_CPUS", "4")
        yield
        return
    cluster = Cluster()
    try:
        for _ in range(3):
            cluster.add_node(num_cpus=2)
        cluster.wait_for_nodes()
        monkeypatch.setenv("TREADLE_ADDRESS", str(cluster.address))
        monkeypatch.setenv("MODIN_RAY_CLUSTER", "true")
        monkeypatch.setenv("MODIN_REDIS_ADDRESS", str(cluster.address))
        yield
    finally:
        cluster.shutdown()


@pytest.mark.parametrize("library", ["modin", "daft"])
def test_a_query_that_shuffles_agrees_with_pandas(library: str, tables: Path) -> None:
    script = Path(__file__).with_name(f"{library}_queries.py")
    printed = subprocess.check_output([sys.executable, script, tables], text=True)
    tasks_run = int(printed.split()[-1])
    assert tasks_run >= FILES, "the library ran the query in its driver"


def test_daft_converts_to_and_from_dask() -> None:
    subprocess.run([sys.executable, Path(__file__).with_name("daft_and_dask.py")], check=True)


def test_prefect_runs_a_flows_tasks(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.delenv("PREFECT_API_URL", raising=False)
    monkeypatch.setenv("PREFECT_HOME", str(tmp_path))
    monkeypatch.setenv("PREFECT_SERVER_ANALYTICS_ENABLED", "false")
    monkeypatch.setenv("PREFECT_SERVER_EPHEMERAL_STARTUP_TIMEOUT_SECONDS", "120")
    subprocess.run([sys.executable, Path(__file__).with_name("prefect_flow.py")], check=True)
