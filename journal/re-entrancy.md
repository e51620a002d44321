# Resolve futures without callbacks

## The problem

When a future is already ready, the fastest thing is to run its continuation at once. That deadlocks as soon as a caller
further up the stack holds a lock that the continuation needs. Posting the continuation to a queue is safe, but it
floods the queue. Ray went from the first design to the second in 2024, and by 2026 a large shuffle queued a million
callbacks, each waiting 5.7 s to do 0.04 ms of work.

## The options

Before writing any code, we read how production systems divide this work. None of them rules out both the deadlock and
the flood. Only our own design was built (a431630), so it has no measured rival.

| System | How it divides the work | What we took from it |
|---|---|---|
| Seastar | Each shard has one thread. A ready future calls its continuation directly, but fulfilling a future only schedules its waiter. | Each record has one writer, and a ready future queues nothing. |
| tokio | Polling returns the value. Wakers are collected under the lock, and called after it is released. | A ready future returns its value. tokio's limit of 32 wakers at a time bounds the time under the lock but not the burst, so we also limit the burst. |
| gRPC | Since a destructor deadlocked it, it defers closures until the stack has unwound. | Destructors are callbacks too, so dropping a ref only queues its id. |
| Kafka | It tries, registers and tries again, and runs completions from a queue after the handler. It had three years of deadlocks. | Checking and subscribing are one step, so there is no second try to forget. |
| etcd's watch | A slow watcher has a cursor, and not a backlog. | A subscriber is owed a list of ids, which becomes a batch when its channel has credit. |
| folly, Netty | They run continuations inline up to a depth, or only on the same executor. | Nothing. They bound the depth of callbacks, and our problem is their number. |
| CockroachDB, Erlang | Liveness has its own connection, or the top priority. | Heartbeats have their own thread and socket. |
| quinn, etcd's raft | A pure state machine returns effects as data (sans-I/O). | The whole shape of the core. |

## The choice

The core accepts no closures at all. It answers a request with a value, or with a handle to wait on. A call into the
core only changes state and fills worklists. `poll` then works through a bounded number of items and returns effects as
data. The I/O shell wakes threads and writes to sockets after it has released the lock, and no thread that holds the
lock ever asks for the GIL. So there is no stack on which re-entry could happen, and a future that is ready needs no
entry in any queue.

There are two costs. A waiter that is woken has to check again, so `wait` on a long list reads the list twice. And every
cascade has to be written as a worklist, which is less obvious than a recursive call.

## Wrong guesses

We did not foresee how losses would interact with watchers. A watcher fires once, when a record becomes readable. The
record can be lost later, and by then nobody is watching it. Keeping every watcher for ever would double the cost of the
common case to serve a rare one. Instead, after any loss, everyone who is still waiting checks again, at most once a
tick.

## Measuring it again

[The log of the storms](runs/storms.md) has the results of these two programs.

```sh
python bench/storms/re_entrancy.py
python bench/storms/flood.py
```
