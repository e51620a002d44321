# A cached function's refs give up their counts between its tasks

## The problem

A function that had captured a ref was unpickled for each call, so that the worker would not keep the object alive. Its
globals were therefore [reset each time](bugs/captured-ref-reset-a-functions-state.md), silently, and only if it had
captured a ref. We want two things at once: state lasts as long whatever a function captures, and what it captures is
freed when nobody can call it any more.

## The options

Only the last was built.

| Option | Verdict |
|---|---|
| Cache the function with its refs, as Ray does. | An actor would live as long as any worker that had run the function. |
| Drop it when its owner has the nodes forget the function. | Lineage keeps a function while any result is wanted, so a result would keep an actor alive. A function that calls itself holds its own definition, and is never forgotten. A task that is passed the function forgets it at its end, which resets the state again. |
| Have the object's owner tell caches when they are its last borrowers. | It is exact, but adds a kind of borrow to counting, inheritance and the order in which actors end. |
| Never count a captured ref in a worker. | A thread or a module that the function had given the ref to would lose its object. |
| **Count it while the function runs, and afterwards only if something else can reach it.** | Chosen. |

## The choice

Whoever can call a function holds its captured refs, and so does each of its tasks. The worker's copy therefore needs no
count of its own between tasks. Before the worker idles or runs another function, it finds the captured refs that only
its cache can reach, and *parks* them. The search is the collector's own test: an object whose count exceeds the links
from the function's objects is held from outside. Refs that are within a thread's or a module's reach stay counted, and
are looked at again each second.

The search visits all of the function's state. So an idle worker first waits ten times as long as the last search took.
Before another function it does not wait, because that function may need what the actor holds.

These are microseconds for each call on one CPU, in three alternating runs on a busy machine.

| The function has captured | Before | After |
|---|---|---|
| Nothing, called one at a time | 205 to 249 | 246 to 287 |
| A ref, called one at a time | 317 to 474 | 249 to 343 |
| A ref, in a batch of 5,000 | 37 to 49 | 12 to 15 |
| A ref and a dict of 100,000 lists, one at a time | 47,700 to 63,200 | 237 to 4,370 |

A function with a large state that takes turns with another in one worker pays for a search at each turn, unless a
[quick one](bugs/parking-walked-a-whole-model.md) is enough. Refs that a class refers to need a search of every cached function that has
captured any. A loop that made a new function with such a class for each call took 8.6 ms a call, against 1.8 ms, in single runs.

Two functions may capture one class with different refs inside, so each [gets its own members back](bugs/function-saw-another-functions-refs.md).

## Wrong guesses

We first kept parked refs by their object. Running one function then unparked those of every other function that had
captured the same object, and nothing parked them again. Each function now keeps its own, and only refs that several can
reach, as through a class, are kept by object.

## Measuring it again

The program that was timed is not in the repository. The behaviour is tested by:

```sh
pytest tests/objects/test_captured_refs.py
```
