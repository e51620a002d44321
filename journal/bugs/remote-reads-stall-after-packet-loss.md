# A remote driver's reads stalled after packet loss had ended

## How it showed

Seed 1837 of the check had two machines, at db45d5c2. The first, with three nodes, lost packets of over 1,500 bytes for
38 s. A remote driver left it, and came back to it 20 s before the loss ended, on its 25th move. Its 21st, 22nd and 24th
greetings reached that machine's nodes just afterwards.

From 1 s after the loss had ended, six reads of stored objects of 200 to 400 kB had neither bytes nor an error. One was of
a `put` that had been saved a minute earlier. All six returned together 75 s after the first began, and later reads took
0.1 s. Small results arrived throughout. The second machine was frozen for the last 33 s.

Meanwhile the job ran about 1,200 tasks, most of them apparently reruns, and some of its new tasks waited for over 100 s.
The load on the 32 cores was about 300.

Found by the independent tester who ran the black-box check.

## The cause

It is not known. A read has no deadline while the driver's node and link look healthy (`check_read` in
`owner/reads/get.rs`), which would explain why no error came, but not the stall.

## The fix

**Still open.** No fix has been tried.

## The cost

None yet.

## The test

There is none. Four directed runs with the same machines and fault, and five threads that read and put, had no wait of
over 25 s. The run was `python -m check run --seed 1837 --seconds 520 --nodes 2`.
