# A stand-in waits for a piece that its silent creator had dropped

## How it showed

A worker returned some pieces of each of three chained shuffles, and its node was then lost in a wave. In 2 of 8 runs the driver still waited four minutes later.
A small script does the same at d72fe1cf, and passes if the driver holds no piece of the input's result.

Found by a tester.

## The cause

It was not traced. Probably the driver takes the whole of that result to be stored, since it holds a piece of it, and so does not make the dropped piece again.

## The fix

There is none yet. Only the creator knows which pieces it has freed, and it may come back.

## The cost

Reads get an error that is not final until the machine is back, or is forgotten.

## The test

`tests/known_issues/promise/stand_in_waits_for_a_dropped_piece.py`.
