# `--check-fix` turns down right fixes of whole states

- **Found by** a model tester of the debugger.
- **Showed:** Right fixes of `order` and `duplicate` were "no fix" in a room of whole states.
- **Cause:** A mended reducer departs from the recorded hashes, so the state before a record was unknown, and that counted as no change.
- **Fix:** The state is what the new reducer makes of the last snapshot, and an unknown replay decides nothing.
- **Test:** `TestFixesOfWholeStatesMayDepartFromTheRecords` in `internal/debug/casefile`. The tester's script passes.
- **Cost:** A reducer under which one event of an `order` split changes no whole state gets exit 2, since it may rightly lose.
