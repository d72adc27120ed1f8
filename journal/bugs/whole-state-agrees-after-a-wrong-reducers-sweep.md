# A whole state's split gets `agree` after a sweep with a wrong reducer

Status: fixed

**Found by.** A long run of the project's own campaign, in 1 of 9,299 rooms.

**How it showed.** `a_fault_in_a_whole_board` with seed 20085 agreed once a sweeper with a wrong reducer had passed it. The room has a `content` split. That seed passes on 34e9928.

**Cause.** The wrong reducer failed on both records of the event, but from snapshots that no replay had borne out, so the judge doubted the snapshots and found no fault. It gave both payloads the same wrong outcome, so it found no `content` either. The sweeper then marked the stretch as cleared, and the query didn't judge it again.

**Fix.** A stretch is cleared only if the reducer was seen to give every record that was replayed in it. That replaces a narrower rule, for payloads on a state that was lost. Marks go to version 8.

**Test.** `TestPinnedSeeds/a_fault_in_a_whole_board/20085` in `internal/lab/truth`, which fails without the fix.

**Cost.** Every room is swept once more after the upgrade.
