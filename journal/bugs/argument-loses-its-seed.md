# A distribution that is an argument loses the driver's seed

## How it showed

A script called `numpy.random.seed`, and passed a frozen SciPy distribution to a call. The sample was valid, but differed from run to run.

Found by an independent tester of the clients.

## The cause

NumPy's hidden generator [is sent by name](distribution-was-not-recomputed.md), so the call draws from its worker's.

## The fix

None, but it is now loud: a process that has called `numpy.random.seed` gets a `RuntimeWarning` when it sends such an object.

bbac7872 sent it by name only in results. Every call of an executor or of Dask then drew the same number from a distribution
that was a global of the script, which is worse, so that was undone. A pickle has one entry for the generator, and a call may reach
it both through a global and through an argument.

No rule is right. These three programs seed the driver and send the same distribution, and each expects what a plain loop gives.

1. One submits a call, and expects the seed's first number. So the call must get the generator's present state.
2. One submits 40 calls, and expects 40 different numbers. So no two calls may get the same state. The standard executor and Ray give all 40 one
   number, silently, which ruins a simulation.
3. One submits a call that draws nothing, or only asks for the `pdf`, and then draws in the driver. So sending may not move the driver's generator.

In a loop, each call begins where the last one stopped. How far that is cannot be known until the call has run, so only running the calls one
at a time gives all three. Moving the sender's generator far ahead at each send meets the first two, and silently changes the numbers of the third,
which today are right. Counting the sends of one state and deriving a stream for each meets all three as written, but the first call then draws the
very numbers that the driver draws next, and a program that seeds again cannot be told from one that has not. A copy of the generator would also ignore a seed
that the task sets itself, which is the usual way to make such a job repeatable, and works today.

Today's rule never gives repeated or correlated numbers. It fails only to be repeatable, and now says so.

## The cost

A script that seeds NumPy for its own draws, and sends a distribution only for its `pdf`, is warned once without need. A generator that was given
its state by `set_state` alone is not noticed.

## The test

`test_sending_numpys_hidden_generator_warns_only_if_it_has_been_seeded`.
