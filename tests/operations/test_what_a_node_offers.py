"""A node offers only what its container or its Slurm job may use."""

import json
import os
import subprocess
import sys

import pytest

from support import GIB
from support.needs import need

pytestmark = pytest.mark.treadle_only("Ray asks NVIDIA's library")

OFFERS = "import json, treadle; treadle.init(num_cpus=1); print(json.dumps(treadle.cluster_resources()))"
# The machine has three cards. The arguments before `--` are the minors of those that the container has devices for.
CONTAINER = """
mount -t tmpfs none /proc/driver
for minor in 0 1 2; do
    card=/proc/driver/nvidia/gpus/0000:0$minor:00.0; mkdir -p $card
    printf 'Model: \\t NVIDIA H10%s\\nDevice Minor: \\t %s\\n' $minor $minor >$card/information
done
mount -t tmpfs none /dev
mknod /dev/null c 1 3; mknod /dev/urandom c 1 9
while [ "$1" != -- ]; do touch /dev/nvidia$1; shift; done
shift; exec "$@"
"""


def offers(*wrapper, **variables):
    environment = {name: value for name, value in os.environ.items() if name != "CUDA_VISIBLE_DEVICES"}
    return json.loads(subprocess.check_output([*wrapper, sys.executable, "-c", OFFERS], env=environment | variables))


@pytest.mark.parametrize(("minors", "model"), [("", None), ("2", "H102"), ("012", "H100")])
def test_only_the_gpus_that_can_be_opened_are_offered(minors, model):
    need(disk=True)
    offered = offers("unshare", "--mount", "sh", "-ec", CONTAINER, "container", *minors, "--")
    assert offered.get("GPU", 0) == len(minors)
    assert [name.partition(":")[2] for name in offered if ":H" in name] == ([model] if model else [])


@pytest.mark.parametrize(
    "allotted", [{"SLURM_MEM_PER_NODE": "2048"}, {"SLURM_MEM_PER_CPU": "1024", "SLURM_CPUS_ON_NODE": "2"}]
)
def test_the_store_and_the_workers_share_what_slurm_has_allotted(allotted):
    assert offers(**allotted)["memory"] == pytest.approx(0.6 * 2 * GIB, rel=0.01)
