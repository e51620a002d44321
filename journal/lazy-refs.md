# Make a wide call's refs on demand

## The problem

A call with `num_returns=N` gave a list of N refs, and each ref takes 40 bytes with its slot. So a shuffle's driver grew with maps
times reduces, although its owner keeps only one record for each task. At 10,000 squared it needed 3.8 GiB, which a machine of 4 GiB
does not have, and so the heavy night's largest job could not start. The analyst's script must stay as it is:
`rows = [map.remote(i) ...]`, and then `reduce.remote(*column) for column in zip(*rows)`.

That script makes Python touch every ref once. The roofline for the driver is therefore one allocation, one step of `zip`, one read
of the argument and one free for each piece, all in the CPU's cache. We estimate that at 40 ns, or 4 s for 100 million. The memory's is
one column.

## The options

**Who counts a ref that is made on demand?** Only the third was built.

1. The owner, as for any ref. That is its lock, and two changes to the record's runs of counts, for each piece.
2. Nobody: a ref keeps its whole sequence alive. That is cheapest, but keeping one piece would keep all its siblings.
3. The sequence. It holds one count on every object, and a ref takes a slot in a slab that the sequence shares with its refs. When the
   sequence goes, it releases the objects that have no ref, and each of the rest goes with its last ref. So objects are freed exactly as from a list.

**What is the sequence to a program?**

- A subclass of `list` with empty storage would pass every check of its type. But C code reads a list's items directly, so such code would
  silently see an empty list. We did not try it.
- A plain `Sequence` makes `if not isinstance(refs, list): refs = [refs]` wrap it in silence, and programs that take `num_returns` as a
  parameter are written so. The sequence therefore reports `list` as its `__class__`, as proxies do. C code that wants a real list raises.
- Every use but indexing, slicing and iterating turns it into a real list inside, for good. That costs what the list cost before, and needs
  no second implementation of a list's methods: `collections.UserList` has them. Iterators see the change.

**`a_list += refs`** was the trap. Python asks the right operand's `__radd__` before it lets a list extend itself, so with that method the name is bound to a
new list, and the old one's aliases miss the refs. Without it, `sum(rows, [])` raises. `UserList` and NumPy's arrays both have the first fault.
Up to b26e5de2 the method declined only if its caller's current instruction was `+=`, which left `operator.iadd(a_list, refs)` wrong in silence.
It now always declines. So `a_list + refs` and `sum(rows, [])` raise `TypeError`, and nothing looks at its caller.

`shuffle.py --size 10000 --mean-bytes 16`, on eight nodes of four CPUs, on a quiet machine of 32 AMD EPYC cores. Release builds, in turn, with nothing
else changed. All six digests were equal.

| | Lists | On demand |
|---|---|---|
| The driver's peak, MiB | 3,907, 3,907, 3,908 | 46, 45, 46 |
| The driver's CPU, seconds | 30.4, 21.1, 21.3 | 13.2, 10.9, 11.3 |
| Dropping the refs afterwards, seconds | 3.1, 3.0, 2.9 | under 0.01 |
| The job, seconds | 30.6, 21.2, 20.9 | 15.2, 11.7, 13.5 |

The first version guarded the slab with a mutex, and used PyO3's borrow flag in the iterator. On a busy machine, its transpose alone took 16.5 and 16.2 s.
With the GIL as the only guard it took 12.8 and 13.9 s.

## The choice

Calls with over 3,000 returns give the lazy sequence. Up to there a list is small, and it is what Ray gives within its own published limit.

A piece then still cost 110 ns, against the 40 of the roofline. In a profile, a quarter was the mutex of PyO3's pool of deferred references, which
it takes at every call and every free, and a seventh was making and dropping the ref. Turning that pool off would make any drop of a Python object
without the GIL a panic, so it stays on. Two changes pass it by:

1. **The sequence keeps its last three refs, and one that no program has any more becomes the next.** Nothing is then made, counted or freed. A ref takes a slot
   only if it outlasts those three. Keeping them in the sequence, and not in its iterator, serves indexing too, and keeps no object alive once the sequence has become a list.
2. **The iterator's usual step is a bare slot,** in a subclass that is made through the stable API. Every other step goes to PyO3's.

`bench/submitting.py 10000`, with the `quick` profile, on a machine with a load of over 200. Each pair of columns is from three runs in turn.

| The driver's CPU, seconds | Before | After |
|---|---|---|
| Both changes | 20.3, 19.9, 24.6 | 4.1, 3.6, 3.6 |
| The second, on top of the first | 8.7, 7.0, 7.8 | 6.1, 4.5, 4.5 |

With release builds on an idle machine of 32 cores, in turn, b26e5de2 took 8.1, 8.3 and 7.7 s, and 9fac2fbc took 2.7, 2.7 and 2.8.
In the same runs the main job, tasks a second, round trips, chains and small puts differed by less than the noise of a fifth.

Nearly a third of what is left is reading each argument's ref, which misses the cache. Calls of up to 3,000 returns gain nothing.

## Wrong guesses

We took an idle mutex to be nearly free. There were twelve atomic operations for each ref, and they were over half of the profile.

## Measuring it again

```sh
python bench/submitting.py 10000
treadle up --nodes 8 --cpus 4
python bench/shuffle.py --size 10000 --mean-bytes 16
```
