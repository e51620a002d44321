# A GPU was given out while its last process stayed

## How it showed

A GPU task called a logging actor and returned. Its process stayed for that call, with the GPU's memory, and the next task got the GPU at once.

Found by a tester of placement groups.

## The cause

Any process that stays for its dependents [gave its resources back](../exclusive-resources.md), because they might be waiting for those. Most are not.

## The fix

Such a process keeps its GPU until it exits, for up to the 25 s that any exiting program gets. It yields at once if it has left an actor, a group, or a task that needs more than CPUs.
A job that is given a GPU beside such a process is warned, once for each node.

**So the sharing remains in those cases, and is loud.** No rule of scheduling can end it. A task that returns the ref of a second GPU task leaves three ways on one GPU: share, hang, or fail the second.

| Option | Why not |
|---|---|
| Keep the GPU with no limit unless a child needs one | A grandchild may need it, or the called actor, or the maker of a child's input. Programs that work today would hang. |
| Give the dependents to the driver, as a drain does | That works only for unstarted tasks that nobody else knows of. |
| Reset CUDA's contexts in the process that stays | It is the one true cure. But a library's thread may abort the process then, and its dependents with it, and we had no GPU to try it on. |

## The cost

The GPU idles until the calls that its task left have ended. A task that wants the next one to start sooner says `max_calls=0`. Tasks with no GPU pay one test of a flag.
At first the process then waited for a tick: ten tasks that each logged to an actor took 2.6 s, against 0.4 s before the rule. They now take 0.3 s.

## The test

`test_a_process_that_stays_for_its_tasks_call_keeps_the_gpu` and the test after it, in `tests/scheduling/test_exclusive_resources.py`.
