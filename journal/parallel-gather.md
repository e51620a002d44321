# Gather a task's inputs on I/O threads, outside the event loop

## The problem

One node was slower than thirty-two. On one node the [main job](main-job.md) took 3.6 s, with only 61 core-seconds of
work, so half the cores were idle.

Sampling the kernel stacks of blocked threads found the first cause. Asking the kernel for all of a buffer's pages in
one call holds the address space's lock. `malloc` needs that lock exclusively in order to grow an arena, and so eight
threads took turns. Behind that stood the node's event loop, which looked up each of 4 million pieces itself.

## The options

Commit 298da36 has each choice behind a switch. Each row after the first differs from it in one way. These are seconds
for each run in order, on a quiet 32-core machine, and the answers were not checked. The first row has only two runs.

| One node | Seconds |
|---|---|
| **The design that was kept** | 2.66, 2.76 |
| Pages asked for in one call, not touched | 3.41, 3.66, 3.65 |
| Each piece looked up in the core loop | 3.32, 2.97, 2.93 |
| No task sent ahead | 2.80, 2.90, 2.93 |
| 16 threads in the node, not 8 | 2.85, 3.02, 3.01 |
| Without telling `malloc` in workers to keep what it frees (so we do not) | 2.96, 2.79, 2.73 |

## The choice

The event loop looks up the segments of a [shared input list](record-per-task.md) once, and the threads that write to
workers pick out the pieces. A buffer's pages are touched one by one, and not requested in one call. A worker is sent
its next task ahead of time, and the node has 8 threads (d437910).

## Wrong guesses

We first tried more threads in the node, which gave 3.3 to 3.5 s with 16. We then tried sending a worker its next task
early, which by itself changed nothing.

## Measuring it again

```sh
python bench/main_job.py embedded
```
