# Submit changed output that was not UTF-8

## How it showed

A CSV file in Latin-1 came out with replacement characters and without its last byte.

Found by the independent review of a92818d.

## The cause

The node decoded the output as text, and dropped an unfinished character at the end.

## The fix

Live output escapes such bytes reversibly (`exact_text.rs`), and `submit` restores them. The history still keeps
readable text, and `submit` warns if it has to fall back on that.

## The cost

The meaning of the text in `LiveOutput` changed.

## The test

`test_submit_prints_exactly_the_bytes_that_the_job_printed` in `tests/operations/test_truthful_commands.py`.
