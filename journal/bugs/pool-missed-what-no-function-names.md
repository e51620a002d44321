# A pool's functions missed what they find without naming it

## How it showed

These differed from the standard pool in silence: `globals().get(name, default)`, `getattr(sys.modules[__name__], name, default)`, an initializer that assigns
through that module, `Base.__subclasses__()`, `sys.argv`, and `settings.RATE = 2` before `Pool()`. A `threading.local` was refused.

Found by a tester of the fixes.

## The cause

The snapshot had only the globals that some function's code names. A process's `__main__` was not the script's namespace, and each process imports modules anew.

## The fix

A function that uses `globals`, `eval`, `exec` or its own module names every global, and a class names the script's subclasses of it. `__main__` reads and writes the
script's globals. The globals of the program's own modules to which the script's code assigns are sent too, and so is `sys.argv`.

Other changes to a module, such as those of `settings.load()`, are still not sent, as with the standard pool's `spawn` and `forkserver`. The driver has no record of
what the module held when it was imported. So it cannot tell its own change from a value that is meant to differ on each node, such as a path or a device.
A notebook's earlier cells have no code left to read.

## The cost

If any top-level function may find any global, `Pool()` pickles them all. A process loads them only if it calls that function.

## The test

`test_a_program_prints_what_it_does_with_the_standard_pool`.
