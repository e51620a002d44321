# A retired worker's leak killed a bystander

## How it showed

An actor of 7 MiB was killed for lack of memory, while a thread leaked hundreds in a worker that stayed only for its child.

Found by an existing test.

## The cause

When [the worker's flags became states](../exclusive-resources.md), `is_active` began to require work. The memory monitor chose among workers that had work or were
active, so it no longer saw that one.

## The fix

It asks whether the worker is frozen. The other callers of `is_active` ask about workers that have work, or need its new meaning.

## The cost

None.

## The test

`test_an_idle_worker_that_must_stay_answers_for_its_own_memory`, which failed three times in four.
