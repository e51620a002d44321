# How actors end together

## The problem

An actor's own actors end with it, and their `__ray_shutdown__` hooks may call each other. Five fixes had guessed who calls whom: by
handles, then by class and age, by whether a named actor held more than CPUs, and by who was asking for a name that had *lapsed*. Three
cases still lost a last batch, with no sign but a traceback in a node's log:

- [two actors with hooks and each other's handles](bugs/actors-in-a-cycle-lose-their-last-calls.md), when the writer was the younger;
- [a named writer that held a resource](bugs/kept-actor-starved-a-last-task.md), which was not kept for the look-up;
- [a look-up by an outsider](bugs/last-calls-task-did-not-find-a-name.md) that a hook had called.

The earlier entries show that no order is right for every program. They went on to look for the likeliest order. What a user needs is
an order that can be known beforehand, and to be told when it did not suit.

## The options

Only the last was built. The others were weighed against the existing tests.

| Option | Why not |
|---|---|
| End each actor wholly, youngest first, as Erlang's supervisors do | A call to a sibling that has gone fails, where the sibling could have served it. It also drops the order of handles, which most working programs rely on. |
| Run every hook strictly one at a time, and then exit | 64 workers that each save a checkpoint for 2 s would take 128 s, and hooks that meet at a barrier would each wait out their turn. A producer that flushes in `atexit` or `__del__` would do so after its writer's hook. |
| Refuse every call after a hook | That is loud, but surely loses the batch. Most writers write what they are given, whether or not they have flushed. |
| Lend a kept actor's GPU or licence to a last task | The loan could go to the creator's successor instead, which would pause the writer for good. |
| **Turns, for only those that can still be called** | Chosen. |

## The choice

**An actor that nobody can call ends at once. The others run their hooks in the order of handles, and otherwise youngest first, and
none exits or loses its name until all hooks have returned.** Nobody can tell through Treadle that the first kind did not wait, and it
keeps the common families, of unnamed workers and a writer, exactly as fast as they were.

A turn covers the hook, the calls that the actor has made, and the turns of its own actors. An actor without a hook takes a turn too if
it lies on the way to one, since it may be passing a batch on.

**A last call that may be lost is reported, and fails a submitted job.** Each worker tells the driver when its last calls begin and when
they are over, and stays until the driver has the news. So a crash, a halt and the end of the job all show as a beginning with no end,
and need no rule each. A call that arrives after its callee's hook is served and reported, because only the program knows whether the
callee still writes it. A call that is no last call is refused then, as it was when the actor had gone, so that a monitor's poll fails no job.

A name no longer lapses. A successor that claims it waits, which gives it a fresh actor, as lapsing did, without taking the name from
a hook that still needs it. A last call's claim does not wait, since it would be waiting for itself.

Deleted: the order by class, the lapsed names with their message, the two fields of a request that said who was asking, the rule of which
named actors are kept, and the rule of which calls inherit the mark of a last call.

## What it costs

- Actors that are named, in a cycle or held by an outsider run their hooks one at a time, where those of one class ran together. So
  `shutdown` now waits for as long as further actors begin to end, and not for 25 s in all. The test in which siblings outstay the job
  takes 51 s, where the old deadline fell at 25 s.
- A last task cannot have the GPU or the custom resource of a named sibling. If the hook waits for it, the hook runs out of time, and the
  job fails. If it is the creator's own task that waits, the sibling is let go after 50 s.
- A call that only reads, such as a question to a younger actor with a hook, is reported like a write.
- On a busy machine, in three alternating runs, `shutdown` after a family of 30 actors with empty hooks took 1.09 s, against 1.05 to 1.09 s.
  With names it took 1.06 to 1.16 s, against 1.06 to 1.11 s. An actor with a hook sends the driver two more messages as it ends.

## Wrong guesses

The first plan had the driver's one deadline of 25 s stand. A hundred named producers with hooks of half a second would then have
been ended together with their writer, which the order by class had got right.

A tester then showed that a program can tell, through a file, that actors which nobody can call had not waited. They now
[take turns too](bugs/unnamed-siblings-ran-their-hooks-together.md), and only one without a hook can exit early.

## The tests

`tests/objects/test_order_of_endings.py`, `tests/objects/test_lost_last_calls.py`, and the unit test in `owner/actors/end_order.rs`.
