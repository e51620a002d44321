# The slowest small jobs lost half of their share

## How it showed

In a heavy night, six small jobs' homes shrank from 12 nodes to 7 after 4.5 s, and they took 45 to 77 s. Found by logging the homes on 400 machines.

## The cause

Large jobs yield to their user's median job. That median was taken afresh among the jobs that still wanted nodes. Once most small jobs had settled, it was a large job.

## The fix

The median is that of all the user's jobs.

## The cost

None that we measured.

## The test

`a_small_job_keeps_its_precedence_when_the_other_small_jobs_have_settled` in `crates/treadle-core/src/node/sharing/assignment.rs`.
