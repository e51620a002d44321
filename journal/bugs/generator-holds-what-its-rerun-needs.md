# A generator holds the GPU that its own rerun needs

## How it showed

A generator with backpressure had the only GPU. Its reader waited for a lost result that had been made from a dropped item, and
got errors that were not final, without end.

Found by an independent tester of the core.

## The cause

The item needed a second run of the generator, and the first run lends only its CPUs while it waits for its reader.

## The fix

**Still open.** Keeping the items of such a generator for reruns was built (39026ca5) and undone. It did not help when the item
itself was lost, and it filled the disks of an ordinary pipeline that met no fault. Lending the GPU would leave two runs on it once
the reader goes on, and stopping the first run would fail the stream of a generator that is not deterministic. A rerun beside
the first run could also find the GPU's memory full and fail, which would make the loss final. As it is, the waiters get an error that
is not final within 30 s, and the value once the stream has been read to its end.

Lending the GPU whenever a generator waits for its reader was then built too. It cured this case, but two ordinary generators that met
no fault then ran on one GPU, so it was not kept. No lending helps [if the generator holds a name](item-was-lost-while-its-generator-held-a-name.md).

## The cost

None.

## The test

`tests/known_issues/hang/generator_holds_what_its_rerun_needs.py`, which is expected to fail.
`test_those_who_wait_for_a_rerun_that_needs_its_generators_gpu_are_told_in_time_and_get_the_value_later` shows what does hold.
