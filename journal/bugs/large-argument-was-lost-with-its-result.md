# A large argument was lost with the result that needed it

## How it showed

When the two nodes of a result died together, it was computed again if its task had had an argument of 50 KB, and lost for good if that had had 1 MB.

Found by an independent review.

## The cause

An argument of over 100 KiB is put, and the owner dropped its own copy once the put was stored. Its two replicas are often on the result's nodes.

## The fix

The owner keeps its copy, within [a budget](../lineage-budgets.md), and serves it once the replicas have been given up on
(`owner/objects/state/kept_arguments.rs`). A copy in a memory file is kept by a second mapping, with no descriptor. Keeping the first would
have cost a descriptor for each argument, and `select` fails beyond 1,024.

## The cost

Up to a sixteenth of the process's memory, which a node on the same machine cannot free by spilling. The copy dies with its process, and a worker's machine
usually has one replica too, so two machines were enough to lose a worker's argument. When a worker leaves such a task to the driver, the driver therefore reads the argument from a replica
(`owner/reads/argument_copies.rs`). It asks for about 16 MiB a tick, stops when its own budget is full, and [the result waits for it](../two-sound-copies.md). The copy serves a replacement, and also a stand-in for a silent worker.

**Still lost** are an argument of over 16 MiB, since a stand-in's copy travels in a message, one with refs inside, and any of a remote driver's workers. These were rejected:

| Option | Why not |
|---|---|
| Send the worker's copy to the driver with the task that it leaves there | Every such argument would cross the driver's one link, which is what programs submit from workers to avoid. |
| Have the driver fetch it when a replica or the worker is lost | Repair covers that already. What is left is losing them at once. |
| Give such an argument a third replica | It costs half as much again, and only moves the limit by one machine. |

## The test

`test_an_argument_that_was_passed_by_value_outlasts_every_node_that_stored_it`, and the staged
`a_workers_large_argument_outlasts_the_worker_and_both_replicas`.
