# joblib dropped writes to a plain view of a memmap

## How it showed

Calls wrote to `numpy.asarray(memmap)`. `Parallel` returned normally, and the file was unchanged.

Found by a developer or an independent reviewer, while fixing or attacking other bugs. Which of them was not recorded.

## The cause

Only arrays of the class `memmap` were sent read-only. joblib's own backends also look at an array's base.

## The fix

A batch is pickled by a pickler that sends any view of a memmap read-only, wherever it is in the call. The search for
the memmap follows every `base`, since that of a view from `as_strided` is not an array. Masked arrays and record
arrays count as views too, and so do the columns of a pandas frame, whose writes were at first still dropped. The frame's
other columns stay writable, although a copy puts them in the same block.

## The cost

A large view is copied once more in the driver.

## The test

`tests/libraries/test_joblib_backend.py`: `test_a_memmap_can_be_read_and_a_write_to_it_raises` and the two tests after it.
