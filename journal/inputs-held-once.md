# A worker frees the buffers of its inputs while it decodes them

> [deposits.md](deposits.md) later had `bytes` and arrays copied as they arrive.

## The problem

A reducer needed twice its inputs, so one with 1.9 GB could not run on a machine of 3.5 GiB. Reading the path from the store to
the function's call showed five places that each kept a whole copy, and curing any one alone would have changed nothing:

1. The list of verified pieces kept every body beside its decoded value until the last was decoded.
2. All the small pieces of one message arrived in one buffer, which could only be freed whole.
3. The pool kept freed pages for 2 s, and `bytes` objects come from the C heap, which cannot reuse them.
4. The C heap kept the pages of one reducer's values while the next one's inputs filled the pool.
5. The node kept the pieces that it had in memory until the last piece had come, or, if it had them all, until the worker had
   received them all. A piece is a slice of its stripe, so spilling that stripe freed nothing.

### The roofline, derived afterwards from recorded figures

The least memory is the inputs' own 381 MiB, and the new peaks are 1.04 to 1.15 times that. One copy of them to fresh pages takes 0.23
s, at [0.62 s a GiB](warm-store.md). Arrays in memory are at that bound, and `bytes` take three times as long.

## The options

| Option | Outcome |
|---|---|
| Decode each batch as it arrives | Not built. It is the best for speed: batches could come through the arena, and only the values would need fresh pages. But a `bytes` needs the GIL, so the main loop would have to work for a task that it has not been given, and undo that when the task is withdrawn. A busy actor would still need the scheme below. |
| Lend every value a slice of the buffer | A `bytes` cannot be a slice, and one small array that is kept would keep the whole buffer. |
| Decode in the order of the arguments, and free as that goes | Rejected on paper. A batch mixes the sources that answered at the same time, so if one source is twice as fast as another, a quarter of the inputs is held twice. |
| **Copy buffer by buffer whatever runs none of the user's code, then load pickles in order** | Chosen. Buffers are cut at 4 MiB, and freed pages beyond 32 MiB go back to the kernel after every 4 MiB. |

Checksums are handled as before. One hash covers the ids of the whole list, so nothing is decoded until all have passed, and a
failure drops the copies and reads everything again. A list of up to 32 MiB takes the old path, and keeps its warm pages.

## The numbers

One reducer that does nothing, with 4,000 inputs of 100 kB (381 MiB), five times in one worker. The growth of the worker's peak
resident size, and the range of the last four times. The two versions ran side by side on a machine with a load of about 60, and the
new one did not yet stream inputs that were all in memory.

| Values | Store | Before | After |
|---|---|---|---|
| `bytes` | in memory | 764 MiB, 0.50 to 0.61 s | 434 MiB, 0.69 to 0.84 s |
| `bytes` | spilled | 764 MiB, 0.54 to 0.63 s | 419 MiB, 0.78 to 0.87 s |
| arrays | in memory | 773 MiB, 0.19 to 0.33 s | 413 MiB, 0.18 to 0.29 s |
| arrays | spilled | 773 MiB, 0.32 to 0.42 s | 396 MiB, 0.25 to 0.36 s |
| an array in a dict | spilled | 777 MiB, 0.43 to 0.52 s | 400 MiB, 0.43 to 0.52 s |
| a pickled list | in memory | 762 MiB, 0.61 to 0.75 s | 439 MiB, 0.92 to 1.01 s |

**It costs about 0.7 ms for each MiB of `bytes` or pickles beyond 32 MiB,** when such reducers follow each other in one worker. The
second copy used to stay warm for the next reducer, and now its pages are fresh each time. Arrays pay nothing, because their
copies reuse the buffers that have just been emptied. Decoding on arrival would win that back, and more.

## A wrong guess

The first version streamed resident pieces only in reads that also had to load or fetch something. The worker's peak looked right.
But in a control group, a reducer whose inputs were all in the store was still killed: the store spilled everything and reported
itself empty, while the one message to the worker kept it all. Only a test of the whole machine showed that.

## What is still held twice

- The value that is being decoded. One `bytes`, string or pickle of 1 GiB needs 2 GiB for a moment.
- Part of a list of pickles or strings that arrive in an order far from that of the arguments.
