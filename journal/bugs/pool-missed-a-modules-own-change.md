# A pool missed a module's own change, and a view missed its base's

## How it showed

The driver called `settings.load()`, and the pool's functions read the value from before. An initializer filled a global array, and a global view of it stayed as it was. Nothing was said.

Found by a tester who compared programs with the standard pool.

## The cause

Each process imports modules anew, and a pickle makes a view a copy.

## The fix

A view is now sent as its base, an offset and strides. A base of 1 MiB or more is read-only in a process, so filling it raises, and its views stay copies. So do those of subclasses and of arrays of objects.

**A module's own change is still not sent, and is now loud.** The driver outlines each global that a function of the program's own modules may change. A process warns, by name, of each that differs
after its first chunk with that module, unless it has changed that global itself. An outline has two levels of 32 items, and a change through an alias or behind a decorator is not found.

The same list of globals could be sent, and that was the first plan. No rule for it is right, because these two look alike:

    def load():                     def ensure_ready():
        global RATE                     global READY
        RATE = read_rate()              if not READY:
                                            library.start(); READY = True

A fork copies the library's state with the flag, and `spawn` copies neither, so the second program is right under both. Sending only the flag would break it in silence.

## The cost

The first `Pool()` reads the bytecode of the program's own modules. A small view carries its base, of under 1 MiB. A cache that the pool's functions never use can cause a needless warning.

## The test

The program "views", and `test_a_process_says_which_of_a_modules_own_changes_it_lacks`, in `tests/libraries/test_pool_globals.py`.
