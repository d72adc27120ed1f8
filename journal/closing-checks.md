# The closing checks of the fixes since eaa506e6

Fixes went on while these ran on one crowded machine, so each names its code. None but the tests ran on the very last.

| Check | Code | Result |
| --- | --- | --- |
| A model tester's record of requests, on three nodes and on six in zones | 4930677f | No loss or wrong answer in 389,100 records, 8,868 questions and 161 faults |
| All 452 testers' scripts | 885a4c6a | 434 passed. The rest are open, [left out](scripts-left-out.md) or accepted limits, but for D24, which passed twice later. |
| Parts D, U, W, H and A again | 70c234f9 | 206 of 213. D14, D33 and W27 show, U21 and U25 are accepted, and D16 and D28 are left out. |
| 11,000 new fault schedules, of all families | 885a4c6a to 21b7ea28 | No loss, wrong answer or hang. Four [refused a sealed room](bugs/seal-refuses-a-log-that-came-whole.md). |
| [20,489 new rooms](closing-rooms.md) | a0b7747d | Three wrong answers |
| `faultcheck`'s `zones`, `upgrade` from eaa506e6, `expiry`, `power` and `each-fault`, at 5,000 records a second | Before most of the last fixes | Passed. At 20,000 with 400 senders, `zones` fell minutes behind on shared cores. `deploys` wasn't run again. |
| Both plans of `bench/machines`, rehearsed | About ab1e76bb | No wrong answer. They miss their targets for the shares answered. |
| Seeds 100000325 and 100021073, which once failed | d18f8585 | Passed 20 times each |
| The README's commands, from a clone | 885a4c6a | Worked |
| [Costs](cost-of-the-fixes.md#against-eaa506e6) | 70c234f9 | Slower verdicts, and more refusals |

Not traced: a healthy stored room is refused as `earlier` if one replica checks early, both then touch another stored key, and only the other checks at the end.
