# A later life adopts only the tasks that the user has marked

## The problem

A resumed run adopted any task that it could not see to be impure. [A seccomp filter](watching-effects.md) watched each worker, the worker
recorded every path that it had looked at, and it surveyed the globals of the program's modules after each task. That tries to prove that
arbitrary Python is pure. Over twenty entries in `bugs/` are cases that it had missed, several fixes broke programs that were never resumed,
and six known wrong answers were left: state in a library, a plug-in's import, a raw system call, a native signal handler, another machine's
`/etc`, and a module rewritten in a node's copy.

## The options

| Option | Wrong answers | Cost |
|---|---|---|
| Go on mending the watcher (b26e5de2) | Six known, and no end to them | About 2,000 lines. A filter that fails `sudo` and interrupts calls. Adopting 2,000 readers in turn took longer than running them. |
| One switch that marks a whole job | Whenever one task of the job writes what the script clears. Not built. | None |
| **Marks on functions** | Only where a mark is false | An unmarked task runs again |

A script that cannot be edited is marked by name, in `TREADLE_RESUME_TASKS`. A wildcard would be the switch again, so there is none.

## What had to stay

- **Unmarked calls keep their keys.** Skipping them would save a second pickle. But a task may write a file and return its path, which has the
  same digest whatever the file holds. Its marked reader runs again only because the writer's key is part of its own.
- **A match binds its inputs at once.** Before, that was put off for tasks that were known to have no effect, so a random source that had been freed
  could still run again and cost only its consumers. A marked task may have effects, and the script may go on once `wait` has reported it. So that
  case is now always a `ResumeError`, as it was for `resume=True`.
- **The mark is in no key,** so adding one to a function costs its consumers nothing.

## The report

"Ran again" is exact: the ledger has 8 bytes for each unmarked call that finished. Counting by name would also have counted calls that no
life had finished. Two functions are apart if their dotted names differ, or their lines in one file. They are compared when they are defined,
and not when they are called, since the first would otherwise have been adopted before the second showed that the name was ambiguous.

## Dask

A stage's key must be the same in each life. It was not: the order of a node's inputs came from a set of strings, and its pickle had the stage's
turn and a prefix that depends on which sibling came first. Inputs now go by their order of use, within fused tasks too, whose arguments Dask takes from a set. And a stage is described by its calls and constants.

A conversion such as `to_delayed` flattens a collection's graph into one layer, which gets the annotations that are in force at the conversion. Inside a mark,
it so marked work that the user had built outside, and six kinds of conversion gave an earlier life's answer. Such a layer now counts as having no mark of its own.
Dask has dropped the annotations of the work inside by then, so `resume=False` cannot be recovered there, nor on a dataframe. So a decline is noticed as it
is made, and from then on a mark around `compute` counts for nothing in that process. Following the declined work through each conversion was not built: a missed one
is a wrong answer, whereas adopting less costs only time.

## A module that is edited under its driver

Keys covered a module's file, while tasks run [the code that the driver has loaded](module-editions.md). After an edit between the import and the first call, the old
code's results were filed under the new file, and the next life adopted them. Keys now also have the loaded code, but only where it differs from the file,
so that it makes no difference when the driver happens to import a module.

## The needless rerun

One CI run at ef326514 ran an unmarked task again that had imported NumPy, pandas and Polars and listed their entry points. Its adoption rested on
every path that those imports had looked at, and the test kept no verdict, so which one differed is not known. No such comparison is left, and the same task
with a mark was adopted in 40 runs of 40 at a load of about 100. Seeds 0 to 400 of the simulated scripts pass.
