# A halted worker kept actors alive for reruns

## How it showed

A task created an actor, and gave a subtask a value with the handle inside. The task was then halted, because another attempt had won.
The driver had been left the subtask, in case its result had to be computed again. The actor and the halted worker lived until the job ended.
A drain's timeout halts a task in the same way, and the drain then never ended.

Found by the simulator (seed 9300234 at e1937175). The variants below were found by reading, and then staged.

## The cause

What is kept for a rerun is kept by a weak ref, which keeps no actor. The refs inside a value turn weak when the value has no strong
ref left. But a halted program never drops its refs, so nothing inside its values ever turned weak.

Its worker therefore looks for the actors that other processes need by following their refs. That search passed over a weak
handle, but not over a weak ref to a value with a handle inside. The driver's weak ref kept the actor, the actor kept its creator, and the
driver keeps a task for as long as its creator lives. The first guess was a cycle among inherited records, but the driver had inherited none of them.

The same refs that are never dropped had four more effects:

- A ref to one result kept the actors whose handles were inside that result's siblings.
- An actor that was needed kept the siblings to which it had only weak refs.
- The driver's weak ref hid a cycle between the actors of two halted workers.
- A halted worker that stayed for its own actor kept other processes' actors too, by its borrows and by the driver's standby records.

## The fix

The rule: a halted worker keeps an actor, its own or another's, only while the counts would keep it if the program had dropped its refs.

Three searches had a loop each. They now share one walk (`owner/objects/strong_walk.rs`), which follows no weak ref, and opens only the objects that it has a ref to.
What that walk does not reach from other processes' refs or from an unfinished task is made weak: the refs inside the worker's values, and its borrows.

Releasing the program's refs at the halt would be simpler to state. It was not built, since the core would need a second count for each ref, on every call's path.

## The cost

A halted worker that stays walks its records once more at each tick, and sends its heirs the records that it has weakened.
It does none of this while a ref is on its way to another process, which can last an hour if that process is silent.

## The test

`halted_creators.rs` among the simulator's staged faults, and `test_what_is_kept_for_a_rerun_keeps_no_actor_whose_handle_a_halted_task_has`.
The seed passes at e1937175 with this fix applied.
