# `--until` calls a parent skipped that comes after a move

Status: fixed

**Found by.** A model tester of clients' histories.

**How it showed.** In a room that agrees, `--until` named a skip, if the replica moved to another name before the parent came.

**Cause.** The search for the parent followed restarts only.

**Fix.** It also follows the copies of a life's last record, once that life is over.

**Test.** `TestAParentThatComesAfterAMoveWasNotSkipped` in `internal/debug/verdict`.

**Cost.** None known.
