# Repeats of a held state went to one process

**Found by** a model tester of pages and cases (T6, M19).

**How it showed.** A whole-state command that answers `"holds":true` went by an order that is fixed in each process. All 64 repeats gave one outcome, so 11 of 20 calls blamed a sound replica. `--check-fix` passed the unmended reducer for the same reason.

**Cause.** A whole state's repeats went through `Load`, and a lone caller always gets the same keeper. Only plain requests took the copies in turn.

**Fix.** A repeat is always a plain request, for keys and whole states alike. That deleted the second replayer of whole states, and the sharing out of batches.

**Cost.** Each repeat sends the state, as it did for commands that hold none.

**Test.** `TestRepeatsUseNoHeldState` in `internal/debug/verdict`. The script `whole.txtar` demanded that only one request carry a state, and now counts the repeats too.
