# A stand-in waited for a piece that its silent creator had dropped

## How it showed

A worker returned some pieces of each of three chained shuffles, and its node was then lost in a wave. In 2 of 8 runs the driver still waited four minutes later.
A small script does the same at d72fe1cf, and passes if the driver holds no piece of the input's result.

Found by a tester.

## The cause

An heir is not told which pieces their creator frees. So the driver, which held one piece, took the whole result to be stored. The stand-in's read missed, and each holder said that it lacked
the piece. The driver ignored that while the creator lived, because its only way to record it was to strike the holder from the whole stripe, whose other pieces were still there.

## The fix

While it judges for a silent creator, the driver records that the holder lacks just that piece, as it would a damaged one. A piece that no holder within reach has is made again by a stand-in, if anything wants it.
Nothing is deleted, and the driver need not know whether the piece was freed or lost. That it had to know was the wrong guess which kept this open.

## The cost

None without a fault. The other pieces of that result wait for the stand-in, for up to 20 s.

## The test

`an_input_that_its_silent_creator_had_trimmed_is_computed_again`, among the staged faults. The script that showed it on real processes passed too.
