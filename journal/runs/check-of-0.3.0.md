# Log: the last checks of 0.3.0

Three independent testers ran these, with fresh seeds, on a machine that other checks kept overloaded. **This was no clean run.** The testers found one loss, twice, and its second fix came after their records.

| Check | Commit | Result |
|---|---|---|
| The whole CI | a29d434f | One test failed, for a dead node that was never forgotten. Fixed. |
| The suite, crowded onto 14 cores | a29d434f | 5,161 passed. Sixteen lacked the object store on their path, and passed once they had it. |
| The record under faults: seeds 771650 and 771660, 22 faults, 160,000 requests | 70e3346f | No loss or wrong answer. **Four tasks waited 30 to 45 s to start,** one behind its actor's calls and two behind another job's flood. |
| A second recorder: seed 771651, twice, 16 faults, 135,000 requests | 70e3346f | No loss or wrong answer. The first run had three transient errors 6 to 8 s after a partition had healed. Its record was not kept. |
| The record again: seed 9128076, 16 faults, 160,000 requests | 3347030d | No wrong answer. **Two runs got `ResumeError`.** One met full disks, as documented. The other's driver was probably killed before it had written its first page, which the record cannot prove. |
| The second recorder again: seed 9128077, 11 faults, 96,000 requests | 3347030d | Nothing. |
| Edited lists for `wait`, an actor's many puts, handles in halted tasks, hasty restarts, damaged copies | 70e3346f | Nothing, in 155,000 requests. |
| The main job on 1, 32 and 70 nodes, also with one lost at the peak | 70e3346f | Right. |
| Holders that are lost with their neighbours, on 72 nodes | 70e3346f | Repaired, six times of six. |
| A machine that is lost as a joiner catches up | 70e3346f, 3347030d | **[Puts were lost](../bugs/joiner-counted-a-vanished-machines-old-answer.md).** Both scripts pass now. |
| Ordinary jobs beside an idle one on a small cluster | 70e3346f | Five were refused or waited for ever. [Fixed](../allowance-of-room.md). |
| The same, with a large last result | 3347030d | It waited with no progress in 4 runs of 14. A known issue. A tree of reductions was refused once in eight runs, which nobody traced. |
| 5,000 seeds from 9,500,000 | 3347030d | None failed. |
| 500 seeds that crowd the disks | 3347030d | Two failed, which the known issues list. |
| The three storms, and re-entrancy, on ten local nodes | 3347030d | All passed. |
| Modin, Daft and Prefect | c035fbc6 | 63 passed, and one was skipped. |
| Ray's libraries | c035fbc6 | 80 passed, and **three failed.** We killed one by mistake. For the others, see below. |

**The comparison with Ray Data's own engine fails for seeds 13, 18, 28 and 29.** That engine raises `AttributeError` on the join that the test takes as its reference, and Treadle returns rows.
We compared those rows with a join in plain Python, on one node and on three, and all 24 were right. The test is unchanged, so `make check-libraries` fails until it has a reference of its own.

**The simulator's oracle for room is weaker than the manual.** It trusts the product's estimate, and excuses a refusal once over half of the room is needed or held. It would have accepted all five needless refusals.
