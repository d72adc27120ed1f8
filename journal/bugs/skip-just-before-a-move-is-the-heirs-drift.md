# A skip just before a move with no `from` is named as the heir's drift

Status: fixed

**Found by.** A model tester of verdicts.

**How it showed.** A replica skipped an event, and moved before it applied any descendant. Its heir was named for a bad load. cfadaba does the same.

**Cause.** The old log never heard of all that the heir's cut claims, so the heir was linked to another replica that had the event. A spoiled copy of that one leaves the same records.

**Fix.** A bad load with no `from` is `undecided` if some life held just that state, and never heard of all the cut. A stale snapshot of a replica that went on to get those events is still named, and so is an empty one.

**Test.** `TestASkipJustBeforeAMoveIsNoDriftOfTheHeir` in `internal/debug/verdict` plays both pasts, and fails without the fix.

**Cost.** A stale snapshot with no `from` is refused if a replica that held it stays behind its cut. `bench week --names pod --seed 7301` got 692 of 701 pages right and none wrong, and the gate refused none: 8 had lost records, and 1 was `unflushed`.
