# Reads overtake an owner's backlog of messages

## The problem

In [the flood storm](runs/storms.md), one owner has a million tasks with a million waits on them, while a reader makes
small gets from that owner. The limit for those gets is a p99 of 250 ms. They fell seconds behind, although no turn of
the event loop took more than 50 ms. Every loop had its budget, and the reader starved all the same. We followed one
`get` through each hop.

## The options

We made four changes, each on top of the last. The figures are single runs on a busy 32-core machine.

1. **A fair lock** (4401663). A thread that submits in a loop took the owner's lock again before the thread that reads
   the socket had woken. The owner's lock and the link's lock are now fair mutexes.
2. **A priority bypass** (0d987dc). A `get` waited in the owner's socket behind a million reference counts and
   subscriptions. The owner now reads ahead into a queue, answers reads at once, and works through the rest in order
   under a budget. Small gets then took about 750 ms.
3. **Reading faster than working** (2eadd32, 751fbd0). The socket was read four times in each turn, 64 KiB each, so the
   backlog stayed in the socket where nothing could overtake it. Reading for a fixed time was no better, because each
   read waited for the lock behind a whole turn. Reading for 8 ms and then locking once gave about 180 ms.
4. **A budget in the nodes** (c182a72, 34e816b). Ids now cross the network run-length encoded, and a node takes in long
   lists of subscriptions under its budget. With eight nodes, one turn had taken up to 125 ms.

## The choice

We kept all four. One owner's flood has little margin. It met the limit when the machine's load was under about 80 (150
to 220 ms), and missed it at loads of 170 to 240 (about 450 ms), as did a flood with 100 owners. An owner that shares
one core with its node and a worker may miss it too.

### A later case: small gets while an owner dies

On 400 machines, small gets took 733 ms while 200,000 tasks failed because their inputs' owner had died. With the driver
and its node pinned to one core, gets stood still from the first error to the last. Yet a profile showed both of the
driver's threads doing work under their budgets.

Nobody was reading the socket. A thread that blocks becomes the *leader*, which takes over reading from the background
thread. The leader runs one turn of the owner's loop before it sleeps. In a cascade of errors, that turn always finished
more of the tasks that the thread was waiting for. So the thread returned without having read, and became the leader
again at once. Since d2f9017 a leader reads even if it need not wait.

| Eight one-core hosts on a quiet machine, three runs in turn | Before | After |
|---|---|---|
| Small gets' p99 in the worst window, ms | 432, 429, 804 | 55, 32, 49 |
| The slowest get, ms | 531, 529, 905 | 115, 89, 135 |
| Until every waiter was told, s | 15.9, 15.6, 15.5 | 15.7, 15.3, 15.1 |

## Wrong guesses

- We expected the priority bypass to be enough by itself.
- Our first reader started each `get` only after the last had returned, which charged one stall to hundreds of gets. The
  figures from before we fixed that (2.6 to 8.3 s) overstate the trouble. Single gets then took up to 0.5 s.
- In the later case, we expected a loop with no budget, or a machine that was short of CPU. It was neither.

## Measuring it again

```sh
python bench/storms/flood.py
python bench/night/one_machine.py --hosts 8 --out results/death -- death=55
```
