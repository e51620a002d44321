# The quarter night, on 100 machines

## The questions

One machine cannot answer these, since there the network is nearly free, all nodes share a disk, and a fresh page is cheap.

1. What is the quarter night's floor, measured and not estimated?
2. What did merged runs and the one memory budget gain by themselves (ce3a812a), and where does a real machine's core then go?
3. What do buckets, kept pages and the new paths for reads and outputs gain, against d757a03a in turn?

Three machines first try the scripts. 100 is the smallest cluster with the heavy night's load on each machine that also uses the grid.
