"""A frame of Modin's is computed again on other machines."""

import subprocess
import sys
from pathlib import Path

PROGRAM = """
import sys, pandas, treadle
from faultkit import Fleet
from faultkit.fleet import await_membership

treadle.install_as_ray()
pandas.DataFrame({"v": range(400_000)}).to_parquet(sys.argv[1], row_group_size=100_000)
with Fleet(networked=True) as fleet:
    old = fleet.start(2)
    with treadle.init(old[0].address):
        import modin.pandas
        from modin.core.execution.ray.common import RayWrapper
        from modin.distributed.dataframe.pandas import unwrap_partitions

        frame = modin.pandas.read_parquet(sys.argv[1]) + 1
        wanted = frame._to_pandas()
        for axis in (None, 0):
            first = unwrap_partitions(frame + 1, axis, get_ip=True)[0]
            address, _ = first[0] if axis is None else first
            assert RayWrapper.materialize(address) in {node["NodeManagerAddress"] for node in treadle.nodes()}
        await_membership(old + fleet.start(2))
        fleet.kill(*old)
        for node in old:
            fleet.restart(node, cpus=0)
        assert frame._to_pandas().equals(wanted)
"""


def test_a_frame_is_computed_again_after_both_of_its_machines_have_lost_it(tmp_path: Path) -> None:
    subprocess.run([sys.executable, "-c", PROGRAM, tmp_path / "sales.parquet"], check=True)
