# The generator of a silent reader kept its GPU

## How it showed

A function's generator waited under backpressure for a reader that had been given up on. Other tasks waited for its GPU
for as long as the silence lasted.

Found by a developer or an independent reviewer, while fixing or attacking other bugs. Which of them was not recorded.

## The cause

A waiting task lends only its CPUs.

## The fix

The worker tells its node while its generator waits for such a reader, and the node lends all the task's resources
meanwhile. The reader's own queued tasks are handed back, so that they cannot take the loan.

## The cost

After the silence the resource may be in use twice, until one of its users ends. `ReaderSilent` is a new message.

## The test

`test_the_generator_of_a_silent_reader_lends_its_gpu_and_later_gives_all_its_items`.
