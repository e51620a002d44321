# A signal at a job's end aborted `submit`

## How it showed

Over TLS, `submit --stop-on-signal` died of SIGABRT in 5 of 200 runs in which the signal came at about the time that the job ended.

Found by a black-box test of submitted jobs.

## The cause

The main thread exited while another was still stopping the job. That the TLS library then aborted is an inference, since nothing was printed.

## The fix

`submit` waits for a stop that is under way before it exits, and lets no other begin.

## The cost

The exit can wait for that stop.

## The test

There is none in the suite. The same loop gave no abort in 400 runs after the fix. A test in which the job itself sent the signal passed 60 runs without the fix, and was dropped.
