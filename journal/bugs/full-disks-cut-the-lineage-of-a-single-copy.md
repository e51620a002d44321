# Full disks cut the lineage of a result with one copy

## How it showed

Found by the black-box check, seed 46214. Four of five disks were full for 6 s, and the fifth machine lost power 5.6 s after they had room again. Nine deterministic results with
`copies=1` on that machine were lost for good.

## The cause

By reading, not by a script. The disk with room did not help, because a new result with two copies needs a second machine. When every other node refuses that copy,
`Push::ask_for_room` has them ask the keepers of lineage for room, and `Tasks::make_room_on_disk` forgets the tasks whose arguments lie there. The nine results could get no spare replica
while the other disks were full, and the next try had not succeeded when their machine died.

## The fix

Two documented rules meet here: lineage never causes `OutOfDiskError`, and a deterministic result is computed again. We had thought that keeping either breaks the other, but there is one more place.
Before it cuts such a task, the driver moves its arguments into its own memory, and has their replicas deleted. It has most large arguments already. It reads a `put` back in the first 10 s of the shortage, during which the new object waits and nothing is cut. These had been rejected:

- Keeping the lineage of results with one copy would fail the new objects of programs that work today, such as a loop with `copies=1` and a large argument on a small disk.
- Cutting such lineage last would change nothing in this case, since something else had filled the disks, and all lineage goes within two rounds.
- Moving the arguments to the disk with room would put them beside the only copy of the result.
- Making the further copy before the cut, as a cut for the budget does, needs the very room that is lacking.

**Still cut, with a warning, if the shortage lasts longer,** are a worker's tasks, arguments beyond the driver's budget for copies or 256 MiB, those with refs inside, and a `put` of over 16 MiB or one that the program still holds.

## The cost

None until a disk is full. The driver may then use that budget twice over.

## The test

`test_a_result_with_one_copy_outlasts_its_node_after_every_disk_has_been_full` covers the case in which the spare replica is made in time, and
`test_a_result_with_one_copy_outlasts_a_node_that_fails_before_there_is_room_for_a_spare` the other.
