# A large exception lost its parts

## How it showed

An exception with an argument of 9 MiB arrived with a note in place of that argument.

Found by the developer who [made it do so](large-exception-killed-a-node.md).

## The cause

A failure travels in one message, so a large one was trimmed, by five rounds of guesses at what mattered least.

## The fix

The worker puts an exception of over 8 MiB, with its whole traceback. The failure carries a shortened traceback and the
object's id. Each record that fails with it counts the object as a ref inside a result, including the records of
dependent tasks, and the caller is made its heir. So it outlives its worker, and is freed with the last ref that can
raise it. The trimming is deleted.

- Pickling the ref into the error needs no change to the owner, but keeps every such exception until the job ends. Only a constructor's is kept so, since an actor's death is reported for as long as anyone may call it.
- Returning a value that raises when it is read gets storage for free, but the task would count as a success, and would be neither retried nor reported.
- A new field in each of the five results that carry an error was not needed, since the id can end the error's bytes.

We first let the put fail when no second node had room. That lost the whole exception where trimming had kept its class,
so one copy is then kept.

## The cost

If the exception cannot be stored, or the reader's node cannot hold it, the reader gets that error with the original
traceback, and not an instance of the original class.
The caller becomes the heir by a message that leaves beside the failure, so a worker that dies between the two
takes the exception with it, and leaves its traceback.

## The test

The tests of `test_a_large_exception_` in `tests/api/test_task_errors.py` and `tests/objects/test_freeing.py`.
