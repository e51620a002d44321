# Verifying replicas before a planned departure, and in the background

## The problem

A replica was checked against its checksums only when somebody read it, or when it arrived in a repair. So a damaged
replica that nobody had read counted as a good one. A drain or a rolling restart then took the intact replica, and the
object was lost although the operator had done everything right. The simulator met this once (seed 3000703479 at
2ef65e9). It usually excused such a loss, because it counted any damage that had not been found yet.

## The options

| Option | What it costs | What it leaves open |
|---|---|---|
| Verify every replica as it arrives. | One more pass over every byte of every job. | Damage that happens later, in memory or on disk. |
| Scrub in the background only. | Little. | Every replica that is younger than the scrub's period. |
| Have the siblings verify the shared replicas as the last step of a drain or of catching up. | One read of those replicas. | An accident that meets damage which nobody has found. |

None of the rivals was built, because each of the first two leaves open the very case that had to be closed.

## The choice

The second and the third were built together, in 6d3e3dc.

- **A drain** asks each sibling to verify what it shares with the draining node, once nothing else holds the drain up.
  A sibling reports each damaged replica before it answers, so the draining node copies that replica again first.
- **A rolling restart** does not say which node is next. So every holder asks its siblings before it tells the restarted
  node that its repairs are done.
- **Every join would then read the whole cluster's data.** So a store reuses a verification for as long as it would take
  to read that store at 64 MiB/s. That is 16 s for 1 GiB, and 27 minutes for 100 GiB. A drain reuses nothing.
  [A restart now reuses nothing either](bugs/alive-too-early.md).
- **The background scrub** takes only replicas that are over a minute old, at up to 8 MiB/s. The main job's objects are
  freed sooner, so it reads none of them. A staged test checks that no young replica is read.
- **The checksums are computed on the I/O threads,** one block of 4 MiB at a time, so a piece of any size needs little memory.

## Wrong guesses

I expected a draining node's own damaged replica to do no harm. But the node copied it to a third node, which then
counted as a good holder. A damaged replica is now passed on only if it is the last, for the sake of its other pieces.

## Measuring it again

```sh
cargo test --profile checked -p treadle-sim --test staged_faults damaged_replicas
```
