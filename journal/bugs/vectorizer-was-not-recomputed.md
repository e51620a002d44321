# A fitted vectorizer was not computed again

## How it showed

A lost `TfidfVectorizer` gave other bytes in its rerun.

Found by a fault test of reruns.

## The cause

It stores the `id` of its stop words, to check them only once.

## The fix

A result leaves that attribute out. Any other value that holds an address still differs from run to run.

## The cost

The reader checks the stop words again.

## The test

`test_a_vectorizers_bytes_do_not_show_where_its_stop_words_lay` in `tests/serialization/test_generated_values.py`.
