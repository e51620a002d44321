# The heavy night, on 400 machines

## The questions

100 machines have the heavy night's load on each machine, but not its shape. On 400, a large stage links every node to every other, its stripes are a quarter
to a half of the size, and one driver handles 100 million objects on one core.

1. Does the heavy night finish, how far is it from its floor, and where do the cores and the idle time go?
2. Is the equal night within twice its floor?
3. What does a wave that takes a tenth of the machines cost, with and without the largest job's driver? This is tried on 100 first. One machine cannot
   answer it, because repairs there cost no network, and all nodes share a disk.
