# Only a call that waits for an input may be overtaken

## The problem

An async actor deadlocked. A call that was waiting for an input held up the later call that would have produced that
input. [Running unusual programs on both Treadle and Ray](runs/against-ray.md) found this.

## The options

This is a choice of behaviour, so there are no figures.

| Option | Result |
|---|---|
| Start every call in order (the code before 8fc2584) | The actor deadlocks. |
| Let any call overtake any other, as Ray does | Treadle stores a large argument with a hidden `put`, so `set(large)` followed by `read()` would race. Not built. |
| **Let later calls overtake only a call whose input is not known to be ready** (8fc2584) | Chosen. |

## The choice

On a threaded or async actor, later calls overtake a call whose input the caller does not yet know to be ready. All
other calls start in order. `allow_out_of_order_execution=False` keeps the strict order.

## Wrong guesses

None was recorded.

## Measuring it again

```sh
pytest -k test_a_later_call_can_release_the_one_that_an_async_call_needs
```
