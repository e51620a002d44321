# A frame with dates was not computed again

## How it showed

A task filtered or sorted a frame that had dates. When both copies were lost, so was the result, for good. With pandas 2,
which Modin uses, that happened for 15 of 49 operations.

Found by an independent tester of the clients.

## The cause

A pickle records whether two equal dtypes are one object. pandas takes dtypes from caches, so that depended on the worker's
earlier tasks.

## The fix

A result's pickler writes equal dtypes once, as it does strings. Those with fields are left alone, since they can be changed
in place. At first an integer type with fields was merged with the plain one, which a tester of the fixes found.
That tester also found that the schema of a frame, which is pickled apart, needed the same.

## The cost

One more comparison for each object in a pickled result, and a call in Python for each in a frame's schema.
A frame of four columns takes 42 microseconds to take apart, and not 22, and 48 to assemble, and not 38.

## The test

`test_a_lost_result_is_computed_again_whatever_the_workers_addresses_and_history`, with "equal dtypes" and "a frame with
equal dtypes".
