# A drain waited for actors that only hold each other

## How it showed

Two tasks on one node each created an actor elsewhere, and each actor kept the other's handle. A drain ended both tasks, and
then failed. Its node stayed up, and nothing was lost.

Found by a developer or an independent reviewer, while fixing or attacking other bugs. Which of them was not recorded.

## The cause

Each worker stays for an actor whose handle another owner's actor has borrowed. It can rule out
[a cycle among its own actors](drain-waited-for-unreachable-actors.md), but it cannot see who needs another owner's.

## The fix

A halted worker that waits only for its actors asks the processes that have their handles whether those are idle, and who needs
those in turn (`owner/actors/cycles.rs`). Only another halted worker, or an actor with no call, no task and no ref in transit, answers.
If two rounds in a row find nobody else and no new borrow, the worker ends its actors.

**Two forms are open**, as a tester of this fix showed. A worker that has not been halted does not answer, since its program may
still have a handle. Nor does an actor that is in a call, since that call may be passing a handle on. Taking either for idle could kill an
actor that is needed, which is worse than a drain that fails.

## The cost

The protocol has the new messages `AskIfIdle` and `IsIdle`, which such a worker exchanges every 2 s. Each link of the cycle adds a round to the drain.

## The test

`test_a_drain_waits_for_two_workers_actors_that_hold_each_other_only_while_another_process_needs_one`, and
`actors_are_unneeded_only_after_two_rounds_with_no_busy_process_and_no_new_borrow`.
The open forms are shown by
`tests/known_issues/hang/drain_waits_for_actors_that_hold_each_other.py`, which is expected to fail.
