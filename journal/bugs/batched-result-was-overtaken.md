# A stream was cut short, or an actor's end was ignored

## How it showed

A brief generator gave one of its three items and succeeded, when its worker crashed just after it had ended. Calls to
an actor hung for ever if it crashed or called `exit_actor` just as its constructor ended.

Found by the independent review of a92818d.

## The cause

A node held a brief task's last report in a batch. The crash then discarded the items that waited for the worker's
records, but not that report. `ActorEnded` overtook a constructor's result in the same way, or was sent before it, and
the owner ignored the end of an instance that it did not know.

## The fix

Only the results of plain functions are batched. An owner keeps an early `ActorEnded` until the constructor's result
arrives.

## The cost

The last report of a brief generator takes a packet of its own.

## The test

`test_a_brief_generator_whose_worker_crashes_at_its_end_is_not_cut_short`,
`test_the_calls_to_an_actor_that_exits_as_its_constructor_ends_fail` and
`test_an_actor_that_crashes_just_after_a_brief_constructor_is_restarted`.
