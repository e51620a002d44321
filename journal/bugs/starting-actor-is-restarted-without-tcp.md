# A starting actor is restarted by a driver that has lost TCP

## How it showed

In seed 1833 of the check, a driver's machine lost TCP while UDP passed. Two actors had just begun their constructors on
a healthy machine. After 15 s the driver started both again on its own machine. Neither had run a call.

Found by the independent tester who ran the black-box check.

## The cause

It has not been traced. The driver does not restart an actor that has answered a call, nor a starting one if its machine
loses every packet. So the rule that keeps an isolated owner from replacing a healthy actor misses this one case.

## The fix

**Still open.** No fix has been tried.

## The cost

None yet.

## The test

`tests/known_issues/promise/starting_actor_is_restarted_without_tcp.py`.
