"""The ways in which a program makes objects, waits for them and reads them.

These modules are thin wrappers. The extension tracks which objects are ready, and reads their values.

| Module | What it is for |
|---|---|
| `operations` | `put`, `get`, `wait` and `cancel`. |
| `as_completed` | Iterates over refs in the order in which they become ready. |
| `ref_list` | `ObjectRefList`, which stands for the list of a call's returns if there are very many. |
| `input_streams` | `stream`, which passes refs to a task as an iterator over their values. |
| `generator` | `ObjectRefGenerator`, the stream of refs that a generator task returns. |
| `futures` | `ref.future()`, which gives a `concurrent.futures.Future`. |
| `asyncio_futures` | `await ref`, and `ref.as_future()`. |
| `callbacks` | The threads that run a callback when a ref is ready. Both kinds of future are built on them. |
"""
