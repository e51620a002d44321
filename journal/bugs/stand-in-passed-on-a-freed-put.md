# A stand-in passed on a ref to a freed `put`

## How it showed

Found by the simulator, in seed 103048000800 at ed28191b. The driver ran a silent worker's task in its place, and that run's subtask was given a ref to a `put` which had gone.

## The cause

The worker had left the task to the driver, and then cut it for its budget, which freed the `put` at once. Packet loss let the first message through, by way of an heir, and
held up the second. The driver's own borrow had never reached the worker.

## The fix

The worker keeps the refs inside a forgotten task's arguments until the driver has confirmed the message that says so.

Refusing to stand in until the driver's borrow is confirmed was rejected: a worker that falls silent just after returning a result would then lose its stand-in, with its `put` intact.
The fix does not cover an object of another process, or one with refs inside, since keeping that could keep an actor alive.

## The cost

Such an object is freed a tick later, or when a partition from the driver ends. The driver's borrow usually kept it about that long already.

## The test

The staged `a_worker_keeps_a_forgotten_tasks_put_until_the_driver_has_heard`.
