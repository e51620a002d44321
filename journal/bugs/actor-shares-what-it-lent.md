# An actor shares what it lent with another actor

## How it showed

An actor had a node's only licence, and its driver was paused until another job's actor had borrowed it. Once the driver was
back, both actors answered calls. A task that has borrowed, and is blocked in `get`, shares in the same way.

Found by a developer or an independent reviewer, while fixing or attacking other bugs. Which of them was not recorded.

## The cause

[An actor lends its resources during a silence](lost-machine-blocked-healthy-actors.md), and afterwards waits only for borrowers that
are running tasks.

## The fix

This is open. An actor need never end, and a blocked task may be waiting for the lender, so waiting for either can hang. Ending
either actor destroys its state. Lending to no actor brings back the retry that waits for an hour for its first attempt's GPU.

## The cost

None.

## The test

`tests/known_issues/promise/actor_shares_what_it_lent.py`.
