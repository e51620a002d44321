# A generator ran on for a silent caller, and its reports filled the node

## How it showed

An endless generator whose caller had been silent for 15 s added to its node's memory with each item, for up to an hour.

Found by the developer of [the generator's window](generator-outran-its-caller.md).

## The cause

The node let such a generator go on, in case others were waiting for its slot or its actor.

## The fix

The rule is now the one that backpressure has: a generator waits for a silent caller, but holds up nobody else. The node tells the worker of the silence. A function then lends its CPUs.
One that has a GPU or a custom resource runs on, since it cannot lend those. At first it waited too, and a black-box test of the core showed a finite one being killed for its GPU.
An actor's generator runs on only while that actor has other callers' calls. Calls that have started count too, since they may be waiting for the generator's event loop.

**Still open** are those two cases, in which an endless generator's reports pile up as before. A larger bound on the reports would leave those callers waiting for an hour behind a long generator that has an end.

## The cost

A long generator of a vanished caller keeps its process for up to an hour, where it used to finish. Each item costs one more look at the worker's running tasks.

## The test

`a_generator_waits_for_a_silent_caller_and_lends_its_cpu_meanwhile`, among the staged faults, and the test in `item_window.rs`.
`tests/fixed_issues/paused_drivers_finite_generator_is_killed_for_its_gpu.py` has the GPU.
