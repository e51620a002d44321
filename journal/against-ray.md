# Running strange programs on both

**The problem.** Our tests run on Ray too, and the fault checks had gone clean. But both were written around what we had thought of. So
readers with no part in the code wrote several hundred small programs that cross one feature with another, and ran each on Treadle and on Ray 2.61.
In under an hour they found more wrong answers than all the fault checks had. None needed a fault, and none was in the protocol: they were
where Python meets it.

| What went wrong | Why | Now |
|---|---|---|
| A task that yields one array three times, changing it between, returned the last state thrice | Arrays are borrowed until all returns are packed, to save a copy | Copied at each yield. A list or tuple of returns is still borrowed |
| Such a task could not be cancelled | Its body ran while we "encoded" its value | It is exposed to the interrupt |
| After `KeyError(item)`, an actor's later writes to a global were lost | We unpickled each exception once to see if that worked, and cloudpickle gave the live class a copy of its globals | Both pickles are sent, and the reader tries them |
| Identical calls gave 1 or 2, by worker | A function kept its id when it was pickled again with other globals | The id includes a digest of the pickle |
| A shuffle by `hash(word)` counted 1,755 words for 1,000 | `PYTHONHASHSEED` in `env_vars` was set after the fork | Refused, unless the node was started with it |
| A cancelled method's partial value was saved, and its dependents ran on it | Only an exception counted as obeying | It ends as cancelled |
| `sys.exit` lost up to 299 finished results | They were waiting to share a packet | They are sent first |
| A task that polled its children with `timeout=0` deadlocked | It never blocked, so never lent its CPU | It lends it for 1 ms in every 20 |
| An async actor deadlocked | A call that waited for an input held up the call that would make it | Such a call may be passed |

The commits around those have the smaller ones. Each has a test that failed before.

## The choices

**A function's id.** A fresh id for every copy is simplest, but a function that is passed to 10,000 tasks would be defined 10,000 times, and lose what
it caches in its globals. A digest alone may never settle in a recursion whose globals change. So it is the digest, except that a task which
submits its own function, directly or through others, keeps its id. We first forgot "through others": 1,500 hops of a mutual recursion then took 9.4 s and
1.7 GB, and now take 1.0 s and 43 MB.

**Which calls may be passed.** Ray lets any call on an async actor overtake any other. We pass only one whose input is not known to be made. A large
argument is put behind the caller's back, and `set(large)` followed by `read()` should not race because of that.

**Variables that are read at start-up.** A worker is forked before it knows its job, which is why it starts in milliseconds. A zygote for each
environment would honour them. We refuse five by name instead, and pass them to a node that `init` starts.

## Left as it is

- An object whose `__reduce__` fills one shared array, returned several times in a list, comes back as its last state. Ray does the same for
  `put` of such a list, though not for returns. Mending it would cost every shuffle of data frames a copy.
- A function that captured a ref or an actor's handle is unpickled for each call. With a dict of 100,000 entries captured too, 2,000 calls took
  about 8 s, against Ray's 1.2, on a busy machine. [docs/ray.md](../docs/ray.md) says so.
