# Answers to old probes restart a silence

## How it showed

In storm 5070002865 at 836a6883, a driver had no answer 30 s after a task's input had gone out of reach. The input's holder was paused for
13 s, and a partition in one direction began during that pause.

Found by the simulator.

## The cause

The holder woke, answered the frames that had waited for it, and heard no more. Each answer counted as a round trip of that moment, so
the holder was healthy for 2 s, and the deadline began again.

## The fix

A reply says when its probe was sent. If a node has been silent for 8 s, answers in one burst of half a second, and falls silent again, its
silence is dated from the newest probe that it has answered. A node that ends such a silence is probed at once.

## The cost

A probe and its reply carry a time. Two partitions that are too close together for a probe to pass between them, which takes up to
half a second, count as one.

## The test

`a_paused_holder_that_wakes_deaf_and_answers_old_probes_does_not_restart_its_silence`, among the staged deadlines.
