# What a ref costs

The driver of the main job makes 4 million refs before any reducer can be submitted, so their cost is serial time.
`ObjectRef` is a PyO3 class of 16 bytes, a shared pointer and an index, meant to be invisible to the garbage collector.

A test that asserts its size failed: 48 bytes, not 32, and tracked. PyO3 0.30 makes every class a collected type, with no
way to opt out. Each full collection then walks every ref, and making millions of objects causes many of them.

2,000 calls with `num_returns=2000`, on a task that no node could run. CPU seconds in the driver, three runs each, on a
32-core machine that was heavily loaded by other work:

| | making the refs | driver's peak |
|---|---|---|
| PyO3 0.30.1 | 4.20, 2.80, 3.02 | 235 MiB |
| PyO3 0.29 | 0.40, 0.24, 0.41 | 174 MiB |

We stay on 0.29. Two other ways were not measured. Untracking each ref as it is made would keep the 16 extra bytes, and
each would still count towards the next collection. A type written by hand against the C API would cost a page of unsafe
code; it is the way forward if we ever need a later PyO3.

The wrong guess was that a class with no `__traverse__` is never tracked. `tests/test_encoding.py` guards this now.
