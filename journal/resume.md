# A later life adopts a result only if its call and the contents of its inputs are the same

## The problem

The driver was the last single point of failure. When it died, every node deleted its results within a second, although
each had two copies. Running the script again is the natural recovery, but a wrong guess about which results still apply is
a wrong answer. So this argument was written before the code.

## Why a resumed run is never a mixture

The claim is that every value which a life sees could have been seen by one undisturbed run of that life's script.

1. An entry of the *ledger* says: one execution of this call, given inputs with these digests, gave a result with this digest.
   That is a fact about the past. It stays true if entries are lost, arrive late, or come from several lives, even from two that
   ran at once. So the ledger needs no consensus, and fencing only saves work.
2. A call's *key* covers its function with all that it captures, the program's modules, the environment, its options, its
   plain arguments and its puts. It also counts the equal calls before it, so a life uses an entry once, and two calls of a
   random function stay two draws.
3. A task is adopted only if its key has an entry, and its inputs have the entry's digests *in this life*. The entry's execution
   is then one that this life could have made. By induction over the graph, so are all of them together. If a random input runs again and
   differs, everything that depends on it misses.
4. A freed result has only its digest. Adopting its consumer *binds* it: if it must be made after all, it must have that digest.
   If it has not, it fails with `ResumeError` and the ledger is forgotten. Nobody sees both versions.
5. A consumer binds its inputs as soon as it is matched, since the script may only wait for its effects and go on.
6. Digests cannot see what travels beside a result, as through a file. So only a task that [the user has marked](resume-marks.md) has an entry.
   Up to b26e5de2 the kernel was asked instead, and binding was put off for tasks with no effects.
7. Whatever has no sure digest (an actor's result, a stream's item, a value with refs inside) makes its consumers miss.

What the argument cannot cover is in [the manual](../docs/resume.md): whatever a mark vouches for.

## Whose id an adopted result has

A piece's [checksum covers its id](checksum-covers-the-id.md), and `.remote()` returns a ref before the inputs' digests are known.
Only the last option was built.

| Option | Why not |
|---|---|
| The new driver takes the old one's id | Channels, tombstones and fencing all go by that id, so a paused driver could not be told from its successor. |
| Hand out the old record's id, as [an heir](inheritance.md) would | The id must be chosen before it is known whether the task is adopted. A miss would then put other bytes under an id that caches still hold. |
| Rename the replicas at their holders | Four million parts in the largest shuffle, while repairs of the same parts are in flight. |
| **The record has a new id, and its locations name an `origin`** | Readers fetch and verify by the origin. The driver translates what holders report. A rerun simply has no origin. |

The digest of a result therefore leaves out its id, which it used to cover.

## Other choices

- **Holders say what exists, and the ledger only what was made.** Freeing, trimming and repair then cost the ledger nothing. Each node
  answers a claim with runs of records that have the same indices.
- **A result with a lost stripe runs again whole, and unbound.** Adopting the rest would save its second push, but a random map would then end in an error.
- **A reducer's key costs the same for 10,000 inputs as for one,** since keys and digests are folded once for each input list.
- **Modules count for the whole job.** Following them for each function misses a class that arrives inside a put.
- **A class that travels by value is named by the run and its own name.** With cloudpickle's random id, an adopted dataclass would be
  unequal to the script's own, and nothing would say so.

## What it costs

One machine with a load of 50 to 60 on 32 cores, pinned to four of them.

| | Result |
|---|---|
| Adopting 10,000 maps of 10,000 returns, from `init` to the end of `wait` | 0.31 s, against 14.0 s to run them |
| 2,000 by 2,000 pieces of 512 bytes on 12 nodes, unnamed and named in turn | 13.3, 10.0 and 10.1 s against 10.7, 8.9 and 11.1 s |
| The driver's CPU time in those | 2.09, 1.63 and 1.52 s against 1.91, 1.70 and 1.69 s |
| The same, killed after 1,058 maps | All 1,058 adopted |
| The same, with two of the 12 nodes frozen too | 894 of 1,062 adopted. The others had a stripe on only those two. |
| 10,000 maps and 1,000 reducers on 4 nodes, at a load of 100, unnamed and named in turn | 11.2, 10.3 and 10.1 s against 11.4, 9.8 and 8.5 s |
| The driver's CPU time in those | 2.69, 2.48 and 3.05 s against 2.65, 2.63 and 2.63 s |
| 100,000 tiny tasks, unnamed and named | 0.99, 0.97 and 1.21 s against 1.41, 1.26 and 1.25 s |

## Wrong guesses

- Sending the ledger at each tick looked enough, but that would lose an eighth of a stage of two seconds. A page goes every 10 ms.
- The last page was lost at each `sys.exit`, because a driver's goodbye overtakes its queued messages.
- A script that never calls `init` pickled its first function before it had a run, so that function was never adopted.
- The rerun of an adopted result hung if the script still held a ref to its freed input, since nothing asked for that input.
  The 614th random script found it. The 128th found that forgetting a diverged run also forgot to stop its paused driver.
- Keeping only what the script holds is not enough. A last stage that fails releases its inputs before the driver ends, so a fix would have
  run every stage again. Hence `retention.rs`.

## Measuring it again

```sh
python bench/adoption.py
RESUME_SEEDS=0..2000 cargo test --profile checked -p treadle-sim --test staged_faults resumed
```
