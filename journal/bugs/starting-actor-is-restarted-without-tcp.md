# A starting actor is restarted by a driver that has lost TCP

## How it showed

In seed 1833 of the check, a driver's machine lost TCP while UDP passed. Two actors had just begun their constructors on
a healthy machine. After 15 s the driver started both again on its own machine. Neither had run a call.

Found by the independent tester who ran the black-box check.

## The cause

A constructor was retried like any task once its node had been given up on. Only running actors were subject to the rule
that an owner which may be cut off itself restarts nothing.

## The fix

`actors` now decides on both restarts, by the same rule. A constructor that is tied to its node also waits for that node, as
a running actor does, and spends no restart.

## The cost

While its owner is cut off, and for 10 s afterwards, such an actor is unavailable where it used to be started again.

## The test

`test_a_driver_that_has_lost_tcp_does_not_restart_an_actor_that_is_starting`, and the unit test
`an_owner_that_has_lost_most_nodes_starts_a_constructor_again_only_well_after_it_has_the_others_back`.
