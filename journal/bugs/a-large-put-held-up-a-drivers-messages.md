# A large put held up all of a remote driver's messages

## How it showed

A remote driver put 100 MB at 8 Mbit/s. For those 100 s it could start no task, renew no actor's lease, and answer no
borrower, so a worker could not hear from it that an object was lost.

Found by a developer or an independent reviewer, while fixing or attacking other bugs. Which of them was not recorded.

## The cause

The value took the main lane. Only health reports overtook it.

## The fix

A remote driver's put takes the bulk lane. It is sent only after the node has answered its offer, so it overtakes nothing
that it depends on.

## The cost

A large get and a large put that run together waited for each other's acknowledgements, until
[that was fixed too](reads-waited-behind-a-large-put.md).

## The test

`test_the_news_of_a_loss_overtakes_a_large_value` in `tests/faults/test_slow_driver_link.py` now runs a task during the put.
