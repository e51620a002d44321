# A process outlived the task and the job that had started it

## How it showed

A shell loop under `timeout(1)` went on writing after its task had been stopped and its job had ended. Killing a zygote left
all of its workers' children running, and a node that was process 1 reaped no orphans.

Found by the independent review of a92818d.

## The cause

Only a worker's process group was killed with it, and only by the zygote.

## The fix

Each worker carries a mark that all of its descendants inherit, in a resource limit that Linux does not enforce. The zygote
adopts orphans, and kills those whose worker has ended. If the zygote dies, the node kills every process with its marks. As
process 1 the program forks, and the parent only reaps and passes signals on.

## The cost

A task can no longer leave a daemon behind. `ulimit -x` shows a large number in a worker. In a container the node is process
2.

## The test

`tests/operations/test_descendants.py`.
