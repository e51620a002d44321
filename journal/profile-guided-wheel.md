# A profile-guided wheel is faster at small tasks, and is not yet the default

## The problem

A prototype that was optimised by a profile ran a third more small tasks. But `wait`, which it had not been trained on, lost 31%.
The question was whether wider training keeps the gain without such a loss.

## The options

Commit 6c442fe6 makes [`make wheel`](portable-wheel.md) build twice. In between, it trains for two minutes on `bench/micro.py`, shuffles of
bytes and of tables, spilling, a killed node, and clusters of 1, 3, 4 and 40 nodes. That about doubles the build's time.

- **Sparse,** as committed, leaves the functions that never ran out of the profile, so they are optimised as usual.
- **Whole** drops `--sparse` from the merge, so those functions are built small.
- **Plain** is `pip wheel` at e217457d, with the system's C compiler.

These are the medians and ranges of four runs each in turn, on 32 EPYC cores. Every answer was right. The host was busy during the last
round, above all for the guided builds, and that round gives most of their worst figures. Rows that do not say otherwise were trained on,
at some size, so they flatter the guided builds.

| | Plain | Sparse | Whole |
|---|---|---|---|
| Installed size, MB; the check allows 33.55 | 32.7 | **36.7** | 33.3 |
| Round trips a second | 5,004 (4,430 to 5,797) | 6,952 (3,745 to 8,653) | 7,984 (4,751 to 8,937) |
| Thousands of tasks a second | 216 (201 to 243) | 253 (224 to 301) | 260 (212 to 290) |
| The same, from many owners | 412 (385 to 447) | 493 (389 to 556) | 444 (366 to 545) |
| Hops of a chain a second | 6,558 (5,982 to 8,232) | 8,168 (5,470 to 9,325) | 8,556 (5,563 to 9,584) |
| An actor's round trips a second | 5,926 (4,684 to 7,131) | 7,576 (5,809 to 9,367) | 8,045 (4,725 to 9,002) |
| Thousands of actor calls a second | 278 (243 to 355) | 349 (329 to 405) | 364 (309 to 446) |
| Actors started a second | 704 (653 to 747) | 668 (574 to 723) | 692 (669 to 788) |
| Thousands of small puts a second | 288 (252 to 331) | 327 (251 to 370) | 334 (274 to 351) |
| Thousands of ready gets a second | 2,184 (2,127 to 2,194) | 2,516 (1,921 to 2,575) | 2,317 (2,272 to 2,421) |
| Thousands of waits a second | 60 (55 to 61) | 56 (39 to 63) | 54 (41 to 62) |
| Large puts, MiB a second | 3,246 (2,994 to 3,420) | 3,238 (2,837 to 3,327) | 3,132 (2,746 to 3,337) |
| Round trips a second, on 32 nodes | 11,862 (5,071 to 12,775) | 14,762 (13,147 to 16,340) | 14,279 (11,885 to 16,714) |
| Thousands of tasks a second, on 32 nodes | 196 (153 to 203) | 230 (193 to 237) | 207 (178 to 228) |
| The main job, s | 2.05 (1.98 to 2.48) | 2.11 (2.01 to 2.68) | 2.09 (1.91 to 2.67) |
| The main job on 32 nodes, s | 3.43 (2.75 to 4.43) | 2.67 (2.52 to 3.28) | 2.90 (2.45 to 4.04) |
| Its form with puts, 1,000², s | 1.07 (1.01 to 1.16) | 1.09 (1.02 to 1.26) | 1.10 (1.06 to 1.46) |
| Arrow tables, 1,000², s | 1.94 (1.85 to 2.19) | 1.93 (1.82 to 2.26) | 1.97 (1.82 to 2.61) |
| Untrained: the shape `join`, s | 0.80 (0.69 to 0.84) | 0.60 (0.56 to 0.81) | 0.69 (0.66 to 0.94) |
| Untrained: `tree`, s | 0.36 (0.29 to 0.37) | 0.28 (0.27 to 0.39) | 0.31 (0.30 to 0.46) |
| Untrained: `hot_keys`, s | 0.37 (0.32 to 0.48) | 0.33 (0.27 to 0.40) | 0.36 (0.33 to 0.40) |
| Untrained: `iterations`, s | 1.08 (1.01 to 1.50) | 0.99 (0.98 to 1.21) | 1.02 (0.91 to 1.30) |
| Untrained: `streams`, s | 0.49 (0.44 to 0.64) | 0.39 (0.34 to 0.52) | 0.44 (0.40 to 0.49) |
| Untrained: `options_each_call`, s | 3.28 (2.91 to 4.79) | 2.45 (2.31 to 3.22) | 2.62 (2.33 to 4.40) |
| Untrained: 20 rounds of PageRank, s | 1.46 (1.41 to 1.79) | 1.36 (1.25 to 1.59) | 1.44 (1.33 to 1.81) |
| Untrained: dropping refs in no order, µs each | 0.86 (0.76 to 0.96) | 0.89 (0.78 to 1.09) | 1.15 (0.97 to 1.27) |

Starting up, submitting a shuffle, `as_completed` and `bench/wait_loop.py` showed no clear change.

## The choice

`make wheel` stays plain. The rule was that no case may be slower, and that the wheel passes its check.

- The whole profile repeats the prototype's fault: untrained dropping of refs was slower in every run than in any plain one.
- The sparse one gains on small tasks, and on every untrained shape. But it is over the limit on size. Its medians for starting actors and
  for waits are also 5 to 7% worse, which four noisy runs cannot tell from chance. The main job gains nothing on one node.

Neither build has run the test suite, and their memory was not compared.

## How to go on

Sparse is the one to pursue. Decide whether the limit on size should bind it, since [nothing outside sets that](portable-wheel.md#the-size),
and repeat those two cases on a quiet machine. Workers end without exit handlers, so the counters are mapped to files, which rules out
profiles of values. Promoting indirect calls by those might gain more.

## Measuring it again

```sh
git checkout 6c442fe6 && make wheel    # then install dist/*.whl in an environment of its own
python bench/micro.py
python bench/other_shapes.py join tree hot_keys iterations streams options_each_call
python bench/footprint.py scattered
```
