# A resumed run kept what another task had left in a global

## How it showed

One task left its argument in a module's global, and another read it there. The reader was adopted in a life with another argument.

Found by a black-box test of resumed runs.

## The cause

A result was tied to its worker's files, children and calls, but not to what earlier tasks had left in its memory.

## The fix

A worker notes what the program's own modules hold once they are imported, and compares that after each task. After a change, none of its results is recorded.

It also looks at globals that are modules, at `argparse.Namespace` and at mutable defaults, which the first version missed.

**Still open:** state in libraries, closures, arrays and the script's own globals, a replaced item in a container of over 1,000, and anything past 20,000 values.
So is what an import changes in another module: counting that would cost the results of every program whose tasks import a plugin.

## The cost

A worker that fills a global lazily loses its results too, unless it uses `functools.cache` or its tasks say `resume=True`. Each task pays for comparing up to 20,000 values.

## The test

`test_resume_globals.py`.
That test and the fix are in b26e5de2. Both went when [marks](../resume-marks.md) replaced the watcher.
