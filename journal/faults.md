# The main job under faults

**The problem.** The simulator checks the two state machines, but not sockets, disks, signals or how long anything takes.
`bench/faults.py` strikes the unchanged main job, on 32 real node processes, at a random moment and with a fresh seed.

## What each fault costs

2,000 x 2,000, in seconds. Every answer was right. Each line is a single trial, so read it as "well inside the limit" and
no finer. These were on an otherwise idle machine of 32 cores:

| Fault | Undisturbed | Struck at | Took | Limit |
|---|---|---|---|---|
| A node killed | 4.0 | 1.7 | 3.3 | 8.0 |
| The first node killed | 4.1 | 1.2 | 3.4 | 8.1 |
| A node killed, each on its own host | 3.6 | 1.0 | 3.2 | 7.2 |
| A remote driver's node killed | 3.7 | 2.1 | 3.5 | 7.3 |
| Four nodes killed at once | 3.5, 3.3 | 2.4, 2.2 | 3.4, 3.8 | |
| A node frozen | 3.8 | 2.3 | 4.3 | 9.8 |
| The driver's node frozen | 3.3 | 0.4 | 5.7 | 9.3 |
| Cut off both ways, inwards, outwards | 3.5, 3.6, 3.3 | 0.3, 3.2, 1.7 | 5.2, 5.3, 5.0 | 9.5, 9.6, 9.3 |
| A remote driver's node cut off | 3.2 | 2.3 | 5.1 | 9.2 |
| A node paused for 10 s | 3.3 | 2.8 | 4.6 | |
| A node drained; the driver's | 3.3; 3.2 | 1.4; 0.7 | 3.2; 3.2 | |
| A bit flipped in memory | 3.2 | 1.7 | 2.9 | |

A kill does not make the job faster. In those trials the undisturbed run came after a pause, in which the nodes had given
their memory back, and the struck run did not. That flatters a fault by up to 0.7 s, and the script now runs both warm.
Taken against the quickest undisturbed run above, 3.2 s, every trial is still inside its limit.

Again at af2c178, on a quiet machine and with both runs warm (undisturbed, then struck): a node killed 3.6, 3.1; the first node
3.2, 3.1; a tenth of them 3.4, 3.6; a node frozen 3.1, 4.8; the driver's 3.3, 6.0; cut off both ways 3.6, 4.5, inwards 3.4, 4.7
and outwards 3.1, 5.1.

These were on a machine that other work kept at a load of 100 and more:

| Fault | Undisturbed | Struck at | Took |
|---|---|---|---|
| The driver's node killed | 3.7 | 2.4 | 3.9 |
| Every node paused for 10 s; and the driver too | 3.8; 3.3 | 1.7; 1.6 | 14.6; 13.6 |
| Restarted with no folder | 2.9 | 2.7 | 5.0 |
| Restarted with its old folder; with a copy of it * | 9.8; 10.4 | 5.7; 9.6 | 6.1; 11.1 |
| A bit flipped on disk * | 12.6 | 2.1 | 11.7 |
| A disk filled * | 12.0 | 9.7 | 10.2 |
| A disk stalled * | 9.4 | 5.3 | 24.5 |
| A node joined, and got work | 2.8 | 0.1 | 3.1 |

\* The victim has an eighth of the memory that its share needs, and a disk whose every read waits for the test's consent.
That is why even the undisturbed job is slow.

With a 300 x 300 job running over and over beside them, on 32 nodes of that busy machine:

| Fault | Measured | Limit |
|---|---|---|
| An owner's node killed, frozen or cut off, or its process frozen: the last waiter is told after | 14.8 to 15.8 | 30 |
| An owner's process killed | 0.1 | 30 |
| The last copy's node killed; frozen or cut off | 1.5; 15.3 to 15.4 | 30 |
| A cut heals after two minutes: all is read, and the actor answers, after | 0.5 | 5 |
| Ten nodes killed, 30 s apart: puts and unrepeatable results lost | 0 of 384 | 0 |

A kill is nearly free, since the closed socket tells everyone and the second copy is already where it will be read.
Silence costs the 2 s that it takes to suspect a node, and little more.

**Again on the final code** (cf583ba), once each: all 25 faults of the main job passed at full size on 32 nodes. A kill cost at most 0.2 s, a freeze or a cut
1.7 to 2.4 s, and a byte flipped in memory 16 s. Ten kills 30 s apart, a heal after two minutes, an owner cut off, a last copy frozen and a holder killed passed
beside a 600 x 600 job. The storms met their limits on a quiet machine; the narrowest was small gets in the flood with 100 owners, at 206 ms. Run beside the
whole test suite and other drills, the re-entrancy storm gave right answers, but its heartbeats' p99 reached 250 ms.

## What broke

**A driver on a slow link never finished.** It counted only whole frames as life. At 8 Mbit/s a put of 4 MiB takes 4 s, so
after two it moved to another node and began again, and had not finished a minute later. Counting the bytes that the driver
writes would not do: megabytes vanish into socket buffers and drain unseen. So the receiving end speaks. Whichever is in
the middle of a frame says so once a beat, and meanwhile the node answers probes for its driver, whose own answers are
stuck behind the frame. The round trip now takes about 9 s, and nobody is suspected.

**A full disk killed a detached node.** The log could not be written, the logging library reported that on standard
error, which was the same file, and that panics. Nodes in tests inherit a working standard error, so they only grumbled.

**A stalled disk cost 3 s for every read.** Each gather waited out the disk's patience afresh before it tried the other
copy. A 500 x 500 job on 8 nodes took 13 to 28 s instead of 1. The node now remembers that a read is overdue, and until the
disk stirs, skips it for whoever has another copy: 4 to 7 s. At full size it still costs 15 s, which we have not
looked into.

**Two drills were wrong.** One tied a task to a node beyond the cut and expected its result after the healing; but its
owner had rightly recorded that it could not be scheduled, and outcomes never change. The task may now run elsewhere. The
other let its background jobs connect to the node that it had frozen.

## Tests that were changed after they failed

Each was read again by someone who had not written the change.

| Change | Verdict |
|---|---|
| The leak check uses `os.walk` | Sound. It skips only a folder that has vanished, and still lists each one that is there. |
| A third CPU for an actor with a custom resource | Sound. Such an actor holds a CPU, as in Ray, so with two the test could deadlock. |
| A process is gone only when its last thread is | Stricter. |
| The storms' small gets start when due | Sound. Each is still timed from when it was due, and an error still fails the storm. |
| The task beyond the cut may run elsewhere | Sound. Its waiters must still be told, and its result read after the healing. |
| Background jobs attach to the first node | Sound. Other drills strike a driver's node. |
| A trial that misses draws again, earlier | Sound. Its answer is checked first, and an error is never drawn again. |
| `check/` records an interrupted request | Sound. It is still held to 30 s, and is a violation in a driver. |
| `check/` records that a lender was let go | Sound. It excuses only `OwnerDiedError`, for that actor's objects, afterwards. |
| The simulator allowed 60 s under a stalled disk | **Looser than promise 4.** It allows 30 s again. |
| The simulator's other excuses | Limits of the design, which `docs/promises.md` now states. |

**The 60 s hid a bug.** Each read of a last copy waited 21 s for a stalled disk, so a get that missed just short of its
18 s, and tried again, could take 39 s. With 30 s restored, 20,000 ordinary seeds still passed. With the draw bent by hand
towards long stalls and small stores, 5 of 6,000 failed. Timing the wait from the stall, and not from each read, left 1 of
10,000, whose last try was the first to meet the disk. Cutting that wait from 18 s to 5 left 1 of 15,000, which is the first
line under "A reader's clock", below.

**The flips could miss by chance.** Even when struck at the very start, 3 of 6 on disk and 6 of 6 in memory were never read.
The drill stopped at its first find, which could be the remains of the warm-up, and a search raced a job of 0.1 s. It now
stops the driver for each search, and goes on until the victim notices: 20 of 20 such strikes hit. Its times now include
those stops; the tables above are from before. A second reader found that change sound: it still fails unless the answer is
right and the damage was noticed.

## A reader's clock

A reader is told after 18 s of reads that miss. Four things were wrong with how those were counted. Each now has a test on real
processes that failed before, and `owner/faults/misses.rs` keeps the account for gets and tasks alike.

| What happened | Before | Now |
|---|---|---|
| Both disks stall, and one gives a damaged copy after 15 s. The careful read began the 18 s again. | told after 33.3 s | under 20 s |
| The same with one copy. The rerun that followed had 22 s of its own. | told after 37.4 s | ends 26 s after the first read |
| The only holder is killed 20 s into a slow read. All that time counted as missing, so nothing was computed again. | an error | the value |
| A task misses an input, gets it, and misses again more than 30 s later. The first miss still counted. | an error | the value |

The second was found by bending the simulator by hand, to small stores, long stalls and flipped bytes: 4 of 28,570 seeds. The
last two were found by reading. A task does not know how long its node waited for a copy that proves damaged, so it assumes 5 s.

## Waiters that have had no turn

One of 42,856 bent seeds then showed that the 18 s began only when a task was given a node. `tests/drills/backlogs.py` shows it on
real processes: one holder's disk stalls, and another is cut off from the reader's node alone. Each line is 300 tasks on two slots,
300 calls to one actor, or a get of 20,002 objects whose first takes over a minute to come. Seconds until the last was told, in
single runs on a busy machine:

| Waiters | Disk, before | Now | Cut, before | Now |
|---|---|---|---|---|
| Tasks with the same input | within 30 | 18.3 | 48.1 | 18.3 |
| Tasks with an input each | 38.1 | 18.3 | 58.1 | 18.3 |
| Calls with an input each | 3 told in 60 | 18.3 | 3 told in 60 | 18.1 |
| Tasks whose slot is held by another | 48.1 | 18.3 | | |
| A borrower's get | over 60 | 20.2 | over 60 | 20.2 |
| The owner's get | over 60 | 20.2 | | |

The obvious cure, one clock for each object, helps only the first line, and fails tasks that have merely met one node with a bad
link. The account belongs with the obstacle.

- **A disk is the same for everyone**, and only its node knows what is on it. So the node tells the owners, who treat it as any other
  loss, and tells them again when it stirs. It reads one byte every 2 s if it has spilled and nobody else is reading.
- **A cut belongs to a pair of nodes.** A process counts its tasks' misses by reader and holder, and fails a queued task only if every
  node that could run it has missed for 18 s, and once in the last two. So a healed cut is forgotten without a word.
- **A get that is held up looks ahead** every 2 s, and reads first whatever has failed or has only silent holders. Before, it did not
  even notice a loss that the owner had declared, once it had begun to read.

The simulator now also times each `Unreachable` error as it arrives. Bent towards long stalls, it found 12 late in 7,000 seeds
before the change. Afterwards it found two more faults, both older. A task that was waiting for a slot on a node, with its inputs
not yet asked for, was not told of any loss until its turn came (2 of 21,000); the owner now reclaims it. And a run of misses
that suspicions had drawn out past 30 s was forgotten, and began again (1 of 7,000). With both mended, none of 21,000 is late.

**Still open.** Nobody looks for a cut on behalf of tasks whose nodes are all busy with other work, since that would have every node
listen for the holders of every queued input.

## A dead lender's refs

A lender died while its borrower was cut off from the owner for longer than the 30 s that a dead process's holds lasted. The owner
freed the object, or retired as unneeded, and after the heal the borrower got a lost error. One of the 21,000 seeds above showed it,
and a drill on three real nodes gave `ObjectFreedError` at the first try.

No fixed wait can be right, and nor can watching particular peers, since only the dead process knew who has the ref. So whoever keeps
something for the dead, as its owner or as an earlier lender, first calls the roll (`owner/borrowing/grace.rs`). Every node names the job's
workers, and they and the driver answer once their own holds are confirmed. Two full calls in a row, both within the 30 s, free it.

| | Before | Now |
|---|---|---|
| Of 20,000 seeds that kill lenders during a cut or a pause, failing | 14 | 0 |
| The drill, with a cut of 35 s | `ObjectFreedError` | the value |
| The test in which a killed borrower's object is freed, in a healthy cluster | | 30.5 s |

A call costs a question and an answer for each node and for each of the job's processes, and is made only while something is kept for
the dead. We have not measured that at 1,000 nodes. While the caller's own node knows of a silent node, a call goes no further. Having
the stuck borrower spread a rumour would have been cheaper, but a paused one can spread nothing. The price is that one silent node
keeps what every dead process held, for up to an hour.

## Reading round a cut

The [independent check](independent-check.md) found a borrower's `get` that failed after 19 s, with the value safe and its owner in
reach of both sides. Only the owner's own tasks had a way round such a cut. We weighed two for everyone else, and built only the second.

- **The reader tells the owner, which has a copy made.** But the holder cannot know which nodes the reader reaches, a stripe may have
  only four holders however many readers are cut off, the copy needs room, and `copies=1` forbids it.
- **The reader's node fetches through the owner's.** That node must reach a holder, or the owner would be mending a loss, and a
  borrower must reach that node anyway. It takes one new message, no record changes, and gets, tasks and calls all have it at once.

The danger is that holders that are only slow would turn a whole job's reads onto its driver's node. So the way is taken only when every
holder has been silent for 10 s. We did not try a shorter wait. Single runs on a busy machine:

| | Before | Now |
|---|---|---|
| Real processes: a borrower's get and tasks, and the owner's tasks and calls, for 32 objects that cannot be made again | `ObjectFetchTimedOutError` | all read in 10.3 to 11.0 s |
| Simulated: 21 nodes get one object of 1 MiB | the error, after 18.0 s | the owner's node fetches it once and sends it twice; the readers pass it on |
| Simulated: 50,000 tasks of a borrower, on one node | the error | one fetch |

**What we nearly missed.** A long get that is held up reads ahead whatever has only silent holders, every 2 s, and throws it away. That
was cheap while such a read could only fail. Now it would fetch all the rest of the get again and again, so the way round is tried once
for each owner. And that one read may be slow: with 40 s of it, a loss further on in the list went untold for over 30 s. The get now
looks for failures meanwhile, and is told in 15 s.

**One drill had to change.** The backlog drill expected errors for the driver's objects beyond a cut, and those can now be read. Its
objects there now belong to an actor whose node is cut off from the reader's too. The waiters and limits are the same: its tasks and
calls are told in 18.1 to 18.6 s, and the borrower's get in 15.7 to 15.9, of a silent owner.

**Its review:** the old drill had become wrong (its waiters got their values), and the new one still fails when queued tasks are not told. But it was
**looser**: with a long get's reading ahead taken out, it and the new drills all passed. `try_a_cut_far_ahead` now fails on that.

**One other drill failed once,** on a machine with a load of about 700: what had been cut off was not all read within 5 s of the heal.
At that load the code before this change failed the same line in 9 of 48 runs, and the code after it in none of 48.

**Still open.** The way is not taken when one holder is beyond the cut and the other answers from a stalled disk. And the account of
misses is kept by reader and holder, so a queued task can be failed for misses of another owner's object that had no way round.

At first nothing bounded what the owner's node held for its readers: with a store of 64 MiB, it grew to 1,011 MiB for one slow reader's get of
1,000. Each reader's node now asks for about 4 MiB at a time. The sum still grows with the number of readers that are cut off.

**The 10 s were counted for each holder, from when it was first tried.** Among 72 nodes the independent check timed a first read at 19.3 s. A reader
that has lost nearly everyone takes that for a crowd: it waits 8 s for the first holder, and will not dial a second until it has given up on the rest.
The simulator showed the worst case at 25.3 s. Going round any suspect holder once most peers have been silent for 10 s brought that only to 17.5 s,
since an untried holder is not suspect. Going round those too gives 10.0 s.
At first that held for the hour in which vanished nodes stay watched: two minutes after 12 of 24 had gone, a cut of 4 s from a holder sent a whole read
of 32 MiB through the owner's node. Silence of over a minute no longer counts. The price is that a first read later than that in a cut takes 10.0 s, not 2.3 s.

## One freed piece of a living record

Simulator seed 15243 told a waiter after 30.5 s. It held a ref from inside a value that had been computed again, to a piece that was long freed, while
that piece's sibling lived. Losses are declared for whole records, so the owner answered each miss with "it is where it was", until the reader's 18 s
ran out, and then the error blamed the network. The owner now says that the piece is gone, and the next miss is an `ObjectFreedError`.
A review found the same wait twice more: for small values, which are freed from the owner's own memory, and for a piece that could have been made again
but was not, because nobody wanted its siblings and so no holder seemed to matter.

## An actor that is starting when its node falls silent

The independent check found that a cut ended such an actor for good, though one that had started would have survived it. Its constructor was
written off like any task's attempt, and with no restarts that was its death.

| Option | Result |
|---|---|
| Start it elsewhere, using no restart: it has taken no call (27ea02e) | Its callers lose only 15 s. But **7 of 10,000 seeds failed**: with `max_restarts=0`, a constructor ran twice. |
| **Leave the constructor out, and call the actor unavailable** | It runs once, and behaves as a started actor does. No seed failed. |

**The price:** on a node that was killed without proof, such an actor stays unavailable instead of dying, as a started one does.

## A second review

| Change | Verdict |
|---|---|
| The backlog drill's stalling node had no CPUs | **Looser.** With them it failed: tasks that any node could run waited on that one for a worker. No answer was wrong and nothing was lost, so promises 4 and 7 held to the letter, but the wait had no end. A node now hands a task back after 5 s in which no worker has started, and the drill has its CPUs again. |
| The check on `Unreachable` counts from when a draining node ends | Sound. The check was new, and the older one is unchanged. Without that clause 1 of 28,570 stormy seeds fails: a driver's node left 30 s after it was asked to, the driver was left with no node, and it was told 15 s later. The leaving is the fault, and `docs/promises.md` now says so. |
| `wait` before a spill file is damaged | As strict. The test still needs exactly one loss, and the right bytes for the rest. |
| 7630a1a, which counts a get's wait for an object in doubt | **Too wide**, by reading. A get of one object briefly in doubt and one slow task counted the task's time too, so a first miss 18 to 30 s later was an error even if a rerun could have helped. It now counts only if all that the get waits for is in doubt. No test shows the difference. |
| 9ed540a, which began the grace again when the owner could not hear its node | Right, but half of the problem. The roll call replaces it, and its seeds still pass. |

## Left as it is

- No worker can start on a node whose disk is stalled, since the key that it must read is there. Those that are running carry on.
  An actor that is sent there waits for the disk.
- Of 103 trials of a 250 x 250 job on 8 nodes, one missed its time limit: a remote driver's node killed, 0.39 s against
  twice 0.19, on the busy machine. Fourteen more at the same moment took at most 0.11 s extra. We did not find the cause.
  Nor do we know why the restart with no folder, above, took 2 s extra; ten smaller ones took at most 0.17 s.
- A driver stays with a node that answers it but is cut off from the rest. Moving whenever everyone else looks silent
  could hop for ever between nodes that are all cut off, and each hop would restart the clocks behind the 30 s promise.
- The kit's hosts meet at a router, not a bridge: 32 on a bridge would fill the kernel's default table of neighbours.
