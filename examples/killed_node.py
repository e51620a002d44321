"""Kills a node in the middle of a job. The job has no code to handle that, and still gives the right answer.

The killed node is the one that this program connected to. The results that it had saved have a second copy elsewhere,
the tasks that it was running are run again, and this program moves to another node.
"""

import time

import treadle
from treadle.cluster_utils import Cluster

BLOCKS, BLOCK_SIZE = 60, 50_000


@treadle.remote
def block(index: int) -> list[int]:
    time.sleep(0.1)
    return list(range(index * BLOCK_SIZE, (index + 1) * BLOCK_SIZE))


@treadle.remote
def total(*blocks: list[int]) -> int:
    return sum(map(sum, blocks))


def main() -> None:
    with Cluster() as cluster:
        victim, *_survivors = [cluster.add_node(num_cpus=2) for _ in range(3)]
        cluster.wait_for_nodes()
        with treadle.init(victim.address):
            blocks = [block.remote(index) for index in range(BLOCKS)]
            answer = total.remote(*blocks)
            treadle.wait(blocks, num_returns=BLOCKS // 3)
            print(treadle.why(answer))
            print(f"Killing {victim.address}, with a third of the blocks made.")
            cluster.remove_node(victim, allow_graceful=False)
            treadle.progress(blocks, "blocks")
            assert treadle.get(answer) == sum(range(BLOCKS * BLOCK_SIZE))
    print("The answer is right.")


if __name__ == "__main__":
    main()
