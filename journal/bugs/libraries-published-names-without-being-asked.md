# Ray's libraries published names without being asked

## How it showed

After `ray.data.range(1).map(secret_merger)`, anyone who could reach the node's `/metrics` read the function's name, with no
key. Release 0.1.0 promised that the endpoint has no names, and that sentence had been narrowed to fit.

Found by a tester who reviewed the changed promises.

## The cause

Data and Train record with `ray.util.metrics`, as a program does. Their tags name datasets, operators and runs.

## The fix

In the modules of Ray's wheel, the three classes are replaced by ones that record only if the job's `env_vars` have
`TREADLE_LIBRARY_METRICS=1`. A program's own metrics are served as before, also from inside a function that Data calls.
Hashing the tags was the other choice, but a short name is easily guessed from its hash, and the dashboards would be unreadable.

**A program's own metrics stay open to whoever can reach the port.** `util.metrics` exists only to publish, and Ray serves it with no
credentials too. Asking for a token would protect little, since the port is not encrypted and each scrape would carry that token. It would also
empty every dashboard that follows the documents, with no error. A node serves no name that a program has not itself recorded.

## The cost

Whoever wants Ray's dashboards must set that variable.

## The test

`test_datas_metrics_are_served_only_on_request` in `check/ray_libraries/test_data.py`.
