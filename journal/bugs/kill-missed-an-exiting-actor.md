# `kill` did not stop an actor that was exiting

## How it showed

One thread of an actor called `exit_actor`, and the actor was then killed. Another of its calls went on writing for 24 s.

Found by an independent tester of operations.

## The cause

The actor's owner and its node both listed it as ended, so there was nothing left to kill.

## The fix

The owner remembers the instance that is exiting, and its node passes the kill on to the worker. The worker halts itself if a call is
still running five seconds after the exit. If its calls end before that, its clean-up goes on.

Having the node decide was built first, and undone because it [lost actors' clean-ups](kill-after-terminate-lost-the-clean-up.md): it
cannot tell a running call from one that will be handed back. Halting at once would be unsafe even in the worker. Programs wait for
`__ray_terminate__` and then kill the actor in case it is stuck, and that wait returns while other calls are about to finish.

`docs/ray.md` had said that running code "has five seconds to finish", was changed to 25 s, and says five seconds again. They are a
least time in every case, and a limit after a `kill`. They cannot be a limit without one. The same page promises running calls 25 s in
an orderly end, which `exit_actor` is, because [a limit of 5 s had lost work](exiting-actor-drops-work.md), and a halt also skips
`__ray_shutdown__`. `test_a_call_that_is_running_when_its_actor_exits_gives_its_result` has a call that needs 6 s.

## The cost

A killed actor that was exiting can run for up to five seconds more, and its clean-up is not stopped before its own 25 s are over.
A call that needs longer now fails after a `kill`, and the clean-up is then skipped. There is one new message from a node to its worker.

## The test

`test_kill_stops_the_running_call_of_an_actor_that_is_exiting` and `test_kill_spares_an_exiting_actor_whose_calls_end_soon`, in
`tests/actors/test_actor_lifetimes.py`.
