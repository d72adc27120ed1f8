# A misplaced run made a lasting split read as healed

**Found by** a model tester of the documented limits.

**How it showed.** A run that a fast clock had put last made the report say that the damage was gone.

**Cause.** Healing went by the log's last life, and the doubt about the order was only a note.

**Fix.** In a log with an undated run, `healed` is `null` unless the last life descends from each earlier one, or has more than its events.

**Test.** `TestAnUncheckedClockAloneProvesNoHealing`. It fails without the change. The tester's script passes.

**Cost and what is left.** `cat` still has the runs in the clock's order. Such a room's alert lasts until the log has caught up.
