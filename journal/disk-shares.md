# A job may hold fifteen times the room that it leaves on a node

## The problem

A job that kept all of its results filled every disk and then every store. From then on each other job's results were refused too, however small
that job was, and the job that had caused it could sit idle. Saved data cannot be taken back, so the room has to be kept beforehand.

## The options

These were compared by reasoning, and only the last was built.

| Rule | Why it lost |
|---|---|
| Equal shares of the disk | The heavy night's largest job has over 40% of the data and is one of forty. It would be refused beside empty disks. |
| Limit a job only while another is on the node | Jobs arrive over time, and move between nodes. The late one finds the disk full. |
| Make the job wait | Nothing says that it will ever free anything, so that is a hang. |
| A fixed reserve | The second large job takes it, and the third finds nothing. |
| **A multiple of the room that is left** | This is the dynamic threshold by which switches share a buffer between ports. |

Beyond the store's size, a job may hold fifteen times what is left. A job that is alone stops at fifteen sixteenths of the disk, the next at
fifteen sixteenths of the rest, and of several that grow together the largest stops first. For that job the node then behaves as a full one: its
replicas go elsewhere, lineage and spare replicas give way, and only then does it get `OutOfDiskError`.

We first counted the store's memory in the limited amount. A cluster with 96 MiB in all then could not keep 80, which an existing test demands.

## The price

A job that is alone loses a sixteenth of the disk. The rule counts jobs and not people, so many jobs of one person can still fill a node.
Whole stages are now [admitted by user](admission-by-room.md) before they reach this rule, which remains for puts and for single nodes that fill.

## Measuring it again

```sh
pytest tests/faults/test_spill_limits.py
```
