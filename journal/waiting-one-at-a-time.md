# `wait` checks only what is new in its list

## The problem

`done, rest = wait(rest)` is the usual way to take results as they come. Each call returns a new list, so the loop is quadratic on any
runtime. Its floor is a loop that only copies the list, which takes 5.5 s for 100,000 refs. The limit is three times that.

At b26e5de2 the loop took over 100 s. Every call read each ref's id and made sure that none was there twice, at about 40 ns a ref.

## The options

These are single runs of `bench/wait_loop.py` with the `quick` profile, at a load of 12 to 35 on 32 cores. Each figure is the
loop's CPU time over that of copying.

| | Refs | Ready, in order | Shuffled | Still running | Newest first | Refilled |
|---|---|---|---|---|---|---|
| Check every list afresh | 20,000 | 28 | 21 | 28 | 35 | 29 |
| Compare with the last list, by `PyList_GetItem` | 20,000 | 6.6 | 5.5 | 5.8 | 5.9 | 6.6 |
| And read the list's slots directly | 30,000 | 2.4 | 2.6 | 2.6 | 2.4 | 5.5 |
| **And keep the ids' hashes side by side** | 100,000 | **2.7** | | | | **2.7** |

The last row's floor for a refilled list is a real loop. In the others it is three times the plain loop.

Three designs were turned down without being built:

- **Trust a list that `wait` has returned.** A program may change it, and Python does not say so.
- **Keep a copy of the list, and compare with `==`.** The copy would keep objects alive after the program has dropped them.
- **Compare the refs' addresses.** A freed ref's address is the next ref's, and a lazy sequence reuses its refs.

## The choice

Each thread remembers its last long list as weak pointers to the refs' shared records, with their indices and hashes (`refs/checked_list.rs`).
A call compares every item, and follows up to 16 insertions and removals. With any more it checks the list afresh. Only the check
is remembered: whether an object is ready is asked of the owner each time, as far into the list as needed.

- **The slots of a list are outside the stable ABI.** They have been in the same place in every CPython, and the tests run on the oldest and the
  newest that we support. The stable call costs twice the copy by itself, so no design that uses it meets the limit.
- A thread keeps about 100 bytes for each ref of that list, up to a million refs, until its next long list.

## Wrong guesses

We guessed that a call for each item would cost about as much as copying it. With its closure, it cost over four times as much.

## What is left

- A call still asks about each pending ref ahead of the first ready one, and one that blocks watches them all. A loop that falls behind has
  ready refs waiting, so this costs it delay and CPU time while tasks run, and little afterwards.
- A list with a generator in it is checked afresh each time. So are two long lists that one thread waits for in turn.
