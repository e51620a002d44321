# A superseded attempt's other threads run for a moment when it wakes

## How it showed

Two tasks wrote from threads of their own. Their node was paused for 19 s, and both threads wrote within 0.11 s of its waking, after
the tasks had been run elsewhere.

Found by a tester who had each task log its own effects.

## The cause

The handler of `SIGCONT` holds only the main thread. Other threads, child processes and a native call under way run until the halt arrives.

## The fix

**Still open, and no fix was built.** The handler could keep the GIL while it asks, but a thread whose wait has ended can take the GIL
before the handler does, and a child process needs none. No process can act before all of those wake.

Only the kernel could: a timer that sends `SIGKILL`, and that a running worker keeps putting off, would end it during the pause. But the kernel cannot know whether the attempt was replaced.
A pause of the whole cluster would then kill every running task, with what its worker owns. And a frozen virtual machine's timers are frozen too.

## The cost

None.

## The test

`tests/known_issues/wrong/losers_thread_writes_after_a_pause.py`.
