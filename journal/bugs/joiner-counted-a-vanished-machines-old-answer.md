# A joiner counted the old answer of a machine that had vanished

## How it showed

A machine answered a joiner, and lost power while the joiner waited for another node. The joiner was listed as alive 1.3 to 2 s later, and the next machine of a rolling
restart was killed at once. All 50 puts that those two machines shared were lost, in four runs of four. With a second more, the machine was suspect and nothing was lost.

Found by an independent tester, on real nodes at 70e3346f.

## The cause

[Catching up](../catching-up.md) ended as soon as every node's latest answer was good, however old. It asked again only after a loss that it knew of.

## The fix

A joiner that has had to wait for anybody asks everybody again at the end, and again whenever one of them then reports a shortage.
That was not enough: a second tester paused a node during those last questions, and lost the same puts in three runs of three. So questions that take over a second
are repeated too. The limit doubles each time, or a large and busy cluster might never end.

No rule can cover a machine that fails after its last answer: the restart that follows is then the second of two losses within one repair.

## The cost

One more exchange with each node, and up to a tick.

## The test

`test_a_joiner_waits_for_the_copies_of_a_machine_that_vanished_after_it_had_answered`.
