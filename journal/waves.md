# Repair begins at suspicion, and a rerun stores only what was lost

## The problem

Spot machines go in waves, or one after another. With one of six machines replaced every 10 s, three shuffles that take 40 s had not
ended after 240 s. Repair waited for 15 s of silence, so any two losses overlapped and destroyed stripes. Their reruns needed a piece from every
task of a stage that had been freed, and that stage met the same fate.

## The choice

Holders copy as soon as a co-holder is suspect, under an allowance. The same job now takes 45 s with idempotent tasks, and 95 s without.
