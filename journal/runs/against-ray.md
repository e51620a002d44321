# Log: unusual programs, run on both Treadle and Ray

Our tests run on Ray too, and the fault checks were passing. But both were written around the cases that we had thought
of. So an independent review wrote several hundred small programs that each combine two features, and ran each on
Treadle and on Ray 2.61.

In under an hour, those programs found more wrong answers than all the fault checks had. None needed a fault, and none
was in the protocol. All were in the layer where Python meets the core. The programs are not in the repository, but each
fix has a test that failed before it.

| What went wrong | Why | The fix |
|---|---|---|
| A task yielded one array three times, and changed it in between. All three results had the last state. | To save a copy, arrays were not copied until all the results were packed. | An array is copied at each yield (d132142). Results that are returned in a list or a tuple are still not copied early. |
| Such a task could not be cancelled. | Its body ran as part of encoding its value, which was protected from interrupts. | Its body can be interrupted (d132142). |
| After an actor raised `KeyError(item)`, its later writes to a global were lost. | We unpickled each exception once to see whether that worked, and cloudpickle gave the live class a copy of its globals. | Two pickles are sent, and the reader tries them (e467fbd). |
| Identical calls returned 1 or 2, depending on the worker. | A function kept its id when it was pickled again with other globals. | See [function-ids](../function-ids.md). |
| A shuffle by `hash(word)` counted 1,755 words where there were 1,000. | `PYTHONHASHSEED` in `env_vars` was set after the worker had been forked. | See [zygote](../zygote.md). |
| A cancelled method's partial value was saved, and its dependents ran on that value. | Only an exception counted as obeying the cancellation. | The call ends as cancelled (8dc885c). |
| `sys.exit` in a task lost up to 299 finished results. | They were waiting to share a packet. | They are sent before the worker exits (3f782a5). |
| A task that polled its children with `timeout=0` deadlocked. | It never blocked, so it never released its CPU. | It releases its CPU for 1 ms in every 20 ms (80f5f93). |
| An async actor deadlocked. | A call that waited for an input held up the call that would make that input. | See [actor-call-order](../actor-call-order.md). |

The commits around those have the smaller findings.

## What was left as it was

- Suppose that an object's `__reduce__` fills one shared array, and a task returns several such objects in a list. They
  all come back with the last state. Ray does the same for a `put` of such a list, though not for a task's results.
  Fixing it seemed to cost every shuffle of data frames a copy. It was fixed later, in d6a03a8, by copying only the buffers
  of a value whose class has a reducer that is written in Python.
- A function that captured a ref or an actor's handle is unpickled for each call. When such a function had also captured
  a dict of 100,000 entries, 2,000 calls took about 8 s, against Ray's 1.2 s, on a busy machine.
  [docs/ray.md](../../docs/ray.md) warns of this.
