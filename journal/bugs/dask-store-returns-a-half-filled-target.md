# Dask's `store` returned copies of its target that were half filled

## How it showed

With `compute=False, return_stored=True, load_stored=False`, each chunk of the result is the whole target. Those chunks
had zeros where Dask's own schedulers give the stored values.

Found by a developer or an independent reviewer, while fixing or attacking other bugs. Which of them was not recorded.

## The cause

Each chunk was a copy of the target, made as soon as that one chunk had been stored.

## The fix

One copy is made when every chunk has been stored, and all the chunks of the result share it.

## The cost

What reads the result waits for the whole `store`.

## The test

`test_store_that_returns_its_target_gives_it_with_every_chunk_stored`.
