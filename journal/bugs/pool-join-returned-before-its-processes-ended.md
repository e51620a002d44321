# `Pool.join` returned before the processes had ended

## How it showed

Each process closed its log in a `multiprocessing.util.Finalize`. After `close` and `join`, the log was still empty.

Found by an independent tester of the clients.

## The cause

`join` waited only for the chunks. The actors' handles were dropped, and nothing waited for their end.

## The fix

A process that is retired gets a last call, which runs those handlers and waits for its threads. `join` waits for that
call, and so does `shutdown`.

## The cost

Each process gets one more call. `join` raises an error that is not final while a process is out of reach.

## The test

`test_join_waits_for_what_the_processes_do_as_they_exit` in `tests/libraries/test_multiprocessing_pool.py`.
