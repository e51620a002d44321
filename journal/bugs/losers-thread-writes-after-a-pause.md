# A superseded attempt's other threads run for a moment when it wakes

## How it showed

Two tasks wrote from threads of their own. Their node was paused for 19 s, and both threads wrote within 0.11 s of its waking, after
the tasks had been run elsewhere.

Found by a tester who had each task log its own effects.

## The cause

The handler of `SIGCONT` holds only the main thread. Other threads, child processes and a native call under way run until the halt arrives.

## The fix

**No system can prevent this, so the manual states it.** A pause can fall between a program's last check and its write, and the write is then the first thing that happens.
Only its receiver can refuse it. The handler could keep the GIL while it asks, but a thread whose wait has ended can take the GIL
before the handler does, and a child process needs none. No process can act before all of those wake.

Only the kernel could: a timer that sends `SIGKILL`, and that a running worker keeps putting off, would end it during the pause. But the kernel cannot know whether the attempt was replaced.
A pause of the whole cluster would then kill every running task, with what its worker owns. And a frozen virtual machine's timers are frozen too.

Behind a partition, a lease could stop the attempt, but would also stop every task of a driver that is paused. Ray 2.61 has none either: in one run each, its old attempt wrote 5 s
after the retry's result, both when it was cut off and when it woke. Ray retries only after about six minutes, so it meets this less often.

## The cost

None.

## The test

`test_a_late_write_of_a_losers_thread_can_be_refused_and_that_thread_is_then_halted`, which follows the manual's advice.
