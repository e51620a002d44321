# A draw that cannot be checked is refused

## The problem

A Dask task that has drawn from a copy of a generator claims it from an actor, so that a second such task is refused. At b26e5de2 the actor for generators that
tasks had made belonged to the first worker that drew. When that worker ended, the next one made an empty actor, and two tasks got the same numbers in silence.
The actor for the driver's generators came back empty from a restart too. And only NumPy's own classes were known as bit generators.

## The options

| Option | Outcome |
|---|---|
| Workers own the actor | No process for a job that never draws, but wrong when a worker ends. b26e5de2 holds it. |
| The task that returns a generator notes the actor's life in its result | Not built. A rerun's bytes would differ, and every fitted model would start an actor. |
| The driver owns an actor that is never restarted | Not built. It would hold up the drain of its node, in every Dask job of a remote driver. |
| **The driver owns an actor that grants nothing after a restart** | Chosen. Each graph asks whether it still remembers, and replaces it if not. |

A generator carries the name of its actor, so a persisted one whose record is gone is refused, and not claimed anew. Subclasses of `BitGenerator` and of `Random` are
watched as well. They are sent whole, so assigning such a bit generator's state does not count as seeding it.

## The cost

Each job that uses Dask has one more process, with no CPU, on its driver's node. Each `compute` after the first makes one call to it.
In two runs of each on a loaded machine, the first `compute` of one task took 0.30 to 0.33 s, against 0.19 s. Later ones took a median of 3.5 to 3.6 ms, against 2.5 to 2.8 ms.
