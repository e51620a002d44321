# Keep a pending task under 400 bytes

## The problem

A driver must be able to hold a million pending tasks, and our limit is 400 bytes for each, beyond its arguments. The
first measurement gave 627 bytes for `add.remote(gate, number)`, where `gate` is a pending ref. With no arguments the
limit was met from the start. But a pending task is usually waiting for an input, and an integer argument should not
cost 112 bytes.

## The options

Taking the arguments away one by one showed where the bytes went. These are bytes of the driver's anonymous memory for
each of a million tasks, in single runs.

| | `f()` | `f(number)` | `f(gate, number)` | `f(gate)` |
|---|---|---|---|---|
| At first | 387 | 499 | 627 | |
| Small arguments in one allocation (0fa2f75) | 387 | 435 | 547 | |
| The first three changes below (314c2f3) | 371 | 419 | 451 | 371 |

Of the integer's 112 bytes, 64 were a second allocation that let a buffer of any kind be used as Rust's `Bytes`. What is
left above 371 is the arguments themselves: an encoded value is at least 32 bytes, and the allocator adds 16.

Tasks that each had a different input shared nothing, and each also paid for an [input list](record-per-task.md) that
was built for sharing. Making those lists smaller could not have been enough. These are bytes for each task, including
the 32 that name each input.

| | One input, shared | One each, pending | One each, ready | Two each | Five each |
|---|---|---|---|---|---|
| A list from the start | 371 | 1,066 | 1,040 | 1,142 | 1,302 |
| A list only when the task is sent (6e8065b, 27dcad4) | 379 | 419 | 402 | 499 | 691 |
| The same, less its inputs | 379 | 387 | 370 | **435** | **531** |

## The choice

- Consecutive tasks with the same inputs share one description of them, which is copied only if one of the tasks fails
  to read an input.
- Refs at the end of a call leave no placeholder in its encoded arguments. Any inputs that are left over go last.
- A task keeps its arguments as a boxed slice, which is 16 bytes smaller than `Bytes`. The price is a copy, of small
  values only.
- A task with up to eight inputs keeps them inline, and gets an input list only when it is sent.

The two figures in bold **miss the limit**. In those cases each input was wanted by several tasks, and so had a list of
watchers. A task with more than eight inputs, or with refs inside its arguments or its function, still has its input
list from the start.

## Wrong guesses

We first measured only tasks that share one input. Tasks with an input each were nearly three times as large.

## Measuring it again

```sh
python bench/footprint.py pending chained
```
