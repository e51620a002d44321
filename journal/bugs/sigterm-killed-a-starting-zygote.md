# SIGTERM to a node's process group killed a zygote that was starting

## How it showed

The tasks that waited for that zygote's workers failed, although the node was only draining.

Found by an independent tester of the fixes.

## The cause

[A zygote blocked the signal](sigterm-to-the-group-killed-the-workers.md) only once Python had started and had imported its
libraries.

## The fix

The node blocks it before it runs Python. A new worker discards a signal that came before it had left the node's group.

## The cost

A process that a library starts while a zygote imports it has SIGTERM blocked.

## The test

`test_sigterm_spares_a_zygote_that_is_starting`.
