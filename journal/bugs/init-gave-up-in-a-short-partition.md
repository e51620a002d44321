# `init` gave up during a short partition

## How it showed

`init` raised `ClusterUnreachableError` 2.5 s into a partition of 6 s, although one of up to 10 s must cause no error.

Found by the black-box check (`calm_work_succeeds`).

## The cause

A driver dialled its address once, under the limit for one TCP connection. That limit suits nodes and moving drivers, which dial again.

## The fix

The rule: `init` fails at once if its address refuses it, and after about 15 s if the address is silent.

Any failure within the first 2 s is final, which covers a closed port, an unknown name, a missing route and a firewall that rejects. After a silence,
every error of the network but a refusal is tried again. Going by the error's kind alone would not do: "no route to host" is both a firewall's prompt answer and
what an unplugged neighbour gives after 3 s, and a handshake that a partition has interrupted ends as a closed link.

## The cost

A wrong address that drops packets takes 15 to 17 s to fail, where it took 2.5. Nothing tells it from a partition. Ctrl-C is heard between the tries.

## The test

`test_init_sits_out_a_short_partition` in `tests/faults/test_joining.py`.
