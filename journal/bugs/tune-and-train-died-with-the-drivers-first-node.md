# Tune and Train died with the node that their driver first used

## How it showed

The driver moved to another node, and `fit()` raised an actor's error or "Unknown trainable", even after a clean drain.

Found by a black-box test of the libraries.

## The cause

The actor that holds Tune's registry, and Train's controller, were on that node and had no restarts.

## The fix

Both restart elsewhere. Each process gives a restarted keeper what it had put. The controller has as many restarts as `controller_failure_limit` allows, and goes on from the last checkpoint.

## The cost

After a restart, a key is missing for other processes until the one that put it next uses the store. One run that lost its controller's machine took 74 s in all.

## The test

`check/ray_libraries/test_searches_and_their_driver.py` kills the two actors' processes.
