# A worker that started after packet loss had ended was given up on at once

## How it showed

In storm 5020030353, a reader had an error that was not final 1.3 s after the loss had ended, for an object whose owner
had never been out of reach.

Found by a developer or an independent reviewer, while fixing or attacking other bugs. Which of them was not recorded.

## The cause

A link must prove itself after it has failed. Until then every process behind it counted as given up on, even one that
had only just been asked for.

## The fix

Such a worker has the same 2 s that it has after its node has been silent.

## The cost

During lasting packet loss, the first waiter for a worker is told up to 2 s later.

## The test

The staged test `a_worker_that_is_first_asked_for_as_packet_loss_ends_is_not_given_up_on_before_its_link_is_tested`.
