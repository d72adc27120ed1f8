# Numbers that a record marks

The canonical form loses three facts that a verdict needs: [a zero's sign](bugs/zero-loses-its-sign-in-a-replay.md), [that a whole number was a float](bugs/whole-float-is-replayed-as-an-int.md), and [whether decimals are doubles](bugs/exact-decimals-that-look-printed-agree.md).

| Way | Why not |
| --- | --- |
| Keep `-0` in the canonical form | It would hash apart from `0`, and JavaScript prints both as `0`. |
| Flip zeros in a replay that would convict | It guesses, takes up to 2^n replays, and hands a reducer a float where it indexes a list. It would have covered stored records. |
| A new rule in the run's tag | v0.6's tags are random but for one bit. Heads, exports and folders would each need a new field. |
| A mark that the pump adds as it sends | A spool that one release has half sent and another finishes would fork its chain. |
| **A mark after the build, added before the spool** | Chosen. It needs no format, and goes wherever the record does. |

A reducer isn't given these marks, since it may go by the build's name. A position that is sent again is compared without its floats too, on either side, so a stored record of v0.6 is no conflict.

`BenchmarkAppend/event/logs=1`, three runs each in turn, on four cores of a busy machine:

| | ns an append | Allocations |
| --- | --- | --- |
| v0.6 | 423, 423, 489 | 0 |
| First try | 650, 650, 719 | 1 |
| Now | 430, 482, 513 | 0 |

I had guessed that the search for a minus sign would be the cost. It was the rare path, whose copy of the record made the caller's escape to the heap.
