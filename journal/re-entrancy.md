# Resolving futures without deadlock or flood

**The problem.** When a future is already ready, running its continuation on the spot is fastest, and it deadlocks as
soon as a frame further up holds a lock that the continuation wants. Posting it to a queue is safe, and it floods: Ray
went from the first to the second in 2024, and by 2026 a large shuffle queued a million callbacks, each waiting 5.7 s to
do 0.04 ms of work. We read how production runtimes split this before writing any code. None of them rules out both.

| Runtime | How it splits the work | What we took |
|---|---|---|
| Seastar | One thread a shard. A ready future calls straight through; fulfilling one only schedules its waiter | One writer for each record, and a ready path that queues nothing |
| tokio | Polling returns the value. Wakers are collected under the lock and called after it | "Ready returns a value". But its 32 at a time bounds the lock, not the burst, so we budget the burst too |
| gRPC | Parks closures until the stack has unwound, after a destructor deadlocked it | Destructors are callbacks: dropping a ref only queues its id |
| Kafka | Try, register, try again; completions go on a queue drained after the handler. Three years of deadlocks | Check and subscribe as one step, so there is no second try to forget |
| etcd's watch | A slow watcher holds a cursor, not a backlog | A subscriber is owed ids, which become a batch when it has credit |
| folly, Netty | Inline up to a depth, or only on the same executor | Nothing: they bound depth, and our trouble is width |
| CockroachDB, Erlang | Liveness on its own connection, or at top priority | Heartbeats have their own thread and socket |
| quinn, etcd's raft | A pure state machine that returns effects | The whole shape of the core |

**What we chose.** The core takes no closures at all. A question is answered with a value or with a ticket. A call only
changes state and fills worklists; `poll` works off a bounded number of items and returns effects as data; the shell
wakes threads and writes to sockets after it has let go of the lock. No thread that holds the lock ever wants the GIL.
There is then no stack on which re-entry could happen, and no queue entry for a future that is ready.

**What it costs.** A woken waiter has to look again, so `wait` on a long list reads it twice. And every cascade has to
be written as a worklist, which is less obvious than a recursive call: see `Owner::step`.

**One thing we did not foresee.** Watchers fire once, when a record becomes readable. A record can later be lost, and
by then nobody watches it. Keeping every watcher for ever would double the cost of the common case to serve a rare
one. Instead, after any loss everyone who is still waiting looks again, at most once a tick.
