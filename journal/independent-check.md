# The independent check

`check/` was written from the documents and the command line alone, without reading Treadle's source or tests. It borrows
only the namespaces of `tests/faultkit`. (The probe and the flood came later, from someone who had read both.)
[check/PROMISES.md](../check/PROMISES.md) lists the fifteen rules and what they
leave out; `tests/test_promises.py` breaks each rule with a doctored history. `make check-promises` repeats it in four minutes.

A local cluster is five nodes and three drivers, one of them on a host with no node, each with six threads of load. Faults
come one at a time: nodes killed (one or two, back with the old folder or none); nodes, all nodes, workers, owners and
drivers frozen; workers, owners and drivers killed; hosts cut off both ways, inwards or outwards. They last up to 14 s,
a few 38 s, and three cuts lasted two minutes. A seed fixes the deck, not the timing. The machine was
shared, with a load of up to 245 on 32 cores.

## Runs

| Commit | Where | Faults | Gets | Waits and polls | Actor calls | Found |
|---|---|---|---|---|---|---|
| 2608d48 | seeds 1-6 | 43 | 56,719 | 23,506 | 25,487 | a |
| 3c5a18b | seeds 10-19 | 216 | 246,386 | 101,258 | 110,235 | **1**, **2**, a, b |
| 583a988 | seeds 20-27 | 143 | 170,173 | 69,466 | 76,649 | a, c |
| b8f2241 | seeds 30-37 | 227 | 300,118 | 119,736 | 137,641 | a |
| b8f2241 | 24 machines | 29 | 178,389 | 67,878 | 84,940 | **2**, a |
| 8da6865 | seeds 10, 12-18, 20 | 375 | 355,508 | 141,707 | 163,562 | **1** |
| 8da6865 | seeds 11, 19, 21 | 97 | 74,896 | 30,273 | 32,866 | spoilt by c |
| 8da6865 | 24 machines | 7 | 51,468 | 19,917 | 24,190 | **2**, d |
| aef7428 | seeds 1-6 | 154 | 139,300 | 55,438 | 64,342 | **3** |
| aef7428 | seeds 11, 19, 21 | 81 | 79,704 | 31,759 | 36,425 | **3** |
| 9ed11bd | seeds 16, 20 | 54 | 48,665 | 19,176 | 22,769 | nothing |
| 099db45 | seed 5 | 30 | 22,762 | 8,852 | 10,697 | nothing |
| af2c178 | seeds 1-6 | 158 | 141,632 | 56,239 | 65,527 | nothing |
| af2c178 | seeds 100-107 | 410 | 407,013 | 159,839 | 190,060 | nothing |
| af2c178 | seeds 110-115 | 171 | 164,461 | 65,930 | 75,440 | nothing |
| af2c178 | 24 machines | 18 | 128,807 | 50,287 | 60,440 | **4** |

The last five rows repeat the check after the fixes, with its rules and load unchanged, again without reading the source.
Each was run once. The load on the shared machine was 20 to 30 for the three local runs of af2c178.

The 24 machines had one core each, and eight drivers between them. The 36 faults of the first two runs were 10 power losses,
13 partitions (five of them 6 nodes against 18 for 38 s), 11 spells of 3-10% packet loss and 2 pauses. The third had 6 power
losses, 7 partitions (four of them 6 against 18, for 20 or 38 s), 4 spells of loss and a pause. Faults there went by the clock,
without waiting for waiters, so the 30 s bound is held less tightly than locally.

Apart from c and d below, no run saw wrong bytes, readers that disagreed, a task before its inputs, a ready object pending
again, a saved object lost to one failure, calls out of order or repeated, or two instances of an actor. Since a was mended,
no waiter has been late. No submission was refused, so that rule was not put to the test.

## Violations

1. **Calls failed though retries were unlimited** (promise 7; 70 calls, 4 clusters). Kill the node of an actor with
   `max_restarts=-1` and `max_task_retries=-1`, and leave it down. After 4 s its calls raised `ActorUnavailableError`.
   Fixed in ffccd9c; two of the seeds that had shown it then passed. **Fixed:** not seen at af2c178.
2. **`nodes()` called healthy nodes dead** (promise 5; 59 times). Just as a cut of about 15 s or more healed, a driver on the
   side that was never cut off saw nodes of its own side with `Alive` false. No error followed.
   **Fixed** in 426d3ce, as far as the rule sees: none at af2c178, where the earlier runs on 24 machines had 32 and 25. The
   rule excuses any report about a node of the smaller side, though, and one of those looks like this violation: see 4.
3. **A driver that is cut off had its tasks fail for good** (promises 3 and 7; 392 times, two clusters). With no node on its
   own host and 15 s into a cut, its tasks used up their retries without running anywhere. `wait` called them ready, and
   `get` raised `NodeDiedError`, also after the heal. `make check-promises CLUSTERS=1 SEED=5`.
   **Fixed** in 241d615. Seed 5 cut that driver off for 38 s again, and its waiters got errors of loss, none a `NodeDiedError`.
   The rules excuse every error of a reader that is cut off, so what follows the heal was tried by hand at 3ecd71a, with a
   38 s cut both ways, inwards and outwards. Five tasks and two actor calls, made before and during the cut, raised
   `ObjectFetchTimedOutError` from `wait` and `get` from 15.4 s on, and all gave their values 5 s after the heal.
4. **One machine stayed out of touch with some of its peers for up to 30 s after a heal** (promise 7, which allows 5 s;
   22 times, on the 24 machines). **Not seen again, and its cause is not proved:** see the last section.
   - 11 to 30 s after two cuts of 38 s had healed, 20 requests raised `OwnerDiedError` (16) or `ActorUnavailableError` (4)
     about owners and an actor that were alive. The first of these heals was followed by a power loss elsewhere and 5% packet
     loss, the second by 10% loss on a third machine.
   - 7 s after the last heal, two of the eight drivers got no work from that machine's node. Just before, a driver on its own
     side of the cut was told that it was dead.
   - All 22 involve the same machine, and only some of its links: after one heal a `get` between it and one peer
     succeeded in 3 s, and with another only after 31 s. No local run showed this, nor either earlier run on 24 machines.
   - That suggests the machine's network, but nothing measured the network apart from Treadle, so a node that is slow to
     reconnect fits as well. To tell them apart, repeat the cuts with a plain TCP and UDP probe between every pair of machines.

After three later fixes, `make check-promises` was run once more on one machine, at e7bd029: 139,955 gets, no violation. The
run on real machines was repeated later, below.

## Where the check itself was wrong

- **a.** 97 "hangs" were the recorder's. A losing attempt is stopped by `KeyboardInterrupt`, which it did not catch, so the
  request stayed open. In 94 the same worker is seen at other work within the bound; the other 3 cannot be told. It now
  records the interruption, and holds it to the 30 s.
- **b.** One `OwnerDiedError` after a pause was right: the scene had dropped the lending actor. That moment is now
  recorded, and excuses only that error, only after it.
- **c.** Frozen processes died of `SIGHUP` when the shell that had launched the run exited. (In the first case no status was
  recorded, so that one is inferred.) They now have sessions of their own, and any that ends by itself is a violation.
- **d.** Four unexplained values and one error, all within the last second: the history was moved while drivers still wrote it.

## Measuring the heals, and provoking refusals

`check/probe.py` now tries plain TCP and UDP between every two hosts, twice a second, and one driver floods until it is refused.
**Neither is independent:** their author had read the source, and also made the fixes that these runs cover. The probe adds an
excuse, for a pair of hosts that it finds still parted after a heal. No run has used it.

| Commit | Where | Faults | Pairs healed | Healed over 1 s late | Gets | Refusals | Found |
|---|---|---|---|---|---|---|---|
| 3b1a629 | 24 machines, the cuts of violation 4 and one more, with loss and power losses | 14 | 609 | 0 | 142,000 | no flood | nothing |
| as 7a8498b | the same machines, cuts of 3.5 to 130 s | 11 | 1,440 | 0 | 133,308 | 14 | nothing |
| as 7a8498b | seeds 1-3 | 67 | 102 | 0 | 64,848 | 21 | nothing |
| b5a9a9b | seeds 4-7 | 93 | 146 | 0 | 105,131 | 32 | nothing |

In the second run an actor on each machine also called one on every other, once a second. After ten of the eleven heals the
slowest pair had an answer within 1.8 s. After the cut of 3.5 s it took 3.7 s: the links outlive so short a cut, and the kernel
tries again at 3 s and then at 6.2 s.

**Violation 4 did not recur, with the same code and the same cuts.** What its history still shows:

- After one heal the machine reached none of the six on the other side for 30.9 s, and then the two busy ones within 1.6 s of
  each other. After another it reached three of six within 3 s, and a busy fourth after 33 s. Other pairs took a median of 1 to 2 s.
- We found nothing in the reconnection that waits so long. A link is dropped after 8 s without an acknowledgement, a try at
  dialling lasts 2.5 s and a handshake 10, and each lane asks again twice a second. The longest wait is the kernel's, above.
- The rented machines' network runs through tunnels, and retries a change that a machine has missed every half minute.

So the network is the likelier cause. That is an inference: nothing measured it then, and we never caught it healing late. The
probe's own traffic may also keep a tunnel awake.

**One real breach turned up**, in 4 nodes and a driver with no node, cut off for 1 to 130 s, both ways and one way, with results
of 10 bytes and of 3 MB in flight. A driver that moves took the node that it left for suspect for 3 s, however well that
node answered, and so read nothing from it and renewed no lease there. After a cut of 8.3 s that came to 5.0 and 5.2 s. It now
trusts the node as soon as it hears from it (a3b2074). In 66 more cuts such a driver took at most 2.1 s, and anyone at most 3.7.

We first took five other delays, of 4.7 to 5.3 s, for slow links. They began after those pairs had already answered again, and
struck three clusters at the same moment: the shared machine, at a load of 75, had stalled.
