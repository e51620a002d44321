# A get that waited for a task was told late that its other objects could not cross a lossy link

## How it showed

In storm 5020073119, whose only fault was 30% packet loss, a remote driver had its error after 39 s.

Found by a developer or an independent reviewer, while fixing or attacking other bugs. Which of them was not recorded.

## The cause

A get reads nothing until all of its objects are ready, and the deadline under packet loss applied only to a get that
was reading.

## The fix

It applies to any get that needs a stored object. A get that waits only for tasks still has no deadline.

## The cost

After 28 s of heavy loss, such a get has an error that is not final, although its read might yet have succeeded.

## The test

The staged test `a_get_that_has_yet_to_begin_its_read_because_it_waits_for_a_task_fails_in_time_on_a_lossy_link`.
