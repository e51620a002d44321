# Many kinds of task stalled a node

## How it showed

50,000 tasks that each asked for a different `memory` kept a node silent for up to 25 s, and another job's actor lost its
state. Many label selectors did the same.

Found by the independent review of a92818d.

## The cause

A job's queues were a list that every insertion and removal walked. Every decision looked at the head of every queue, and at
every busy signal. The owner walked all of its classes for each signal.

## The fix

The queues are a hash map. A decision looks at the 64 heads that would run first and at 64 others, in rotation, and busy
signals are checked 256 at a time. The owner finds classes by their resources, and an answer to a recall touches only the
class that asked.

## The cost

Among very many queues, a task that fits behind 64 that do not is found a millisecond later for each further 64 queues.

## The test

`test_very_many_classes_do_not_stall_another_job` in `tests/scheduling/test_many_classes.py`.
