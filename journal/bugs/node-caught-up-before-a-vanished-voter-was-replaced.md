# A new node had caught up before a vanished voter was replaced

## How it showed

Found by a tester, who cut the power of each of three machines in turn, started another at a new address, and went on as soon as that
one was no longer catching up. In one of three runs, the registry lost its majority at the second machine, and every name at the third.

## The cause

A node looked for lost voters only at the moment when it joined. A machine that has just vanished is still listed as alive then. The
node's wait for objects found it silent 15 s later, and ended. The leader replaces a voter after the same 15 s, or a few more if the
old leader is the one that vanished, so the two raced.

## The fix

The node keeps looking for lost voters until its wait for objects has ended, and then waits for those that it found to be replaced.

## The cost

A registry that has a majority, and yet does not replace a silent voter, now delays a new node by 20 s instead of 5. A cluster with
no shared names waits for nothing new.

## The test

`a_name_stays_while_each_voter_vanishes_as_soon_as_the_last_ones_replacement_has_caught_up`, among the simulator's staged faults.
