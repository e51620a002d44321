# Threads that shared a generator lost some of its items

## How it showed

Four threads read one generator of 5,000 items, and were given 4,998, with no error. A signal handler could do the same.

Found by a developer or an independent reviewer, while fixing or attacking other bugs. Which of them was not recorded.

## The cause

`ObjectRefGenerator` fetched its next ref and stored it in two steps, so one reader could overwrite the ref of another.

## The fix

The extension keeps the upcoming item, and a reader takes it only if it is still the upcoming one (`calls/stream.rs`).

## The cost

None.

## The test

`test_each_item_of_a_generator_goes_to_one_reader_however_they_interleave`.
