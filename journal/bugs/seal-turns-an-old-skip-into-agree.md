# A seal turns a skip that was named and listed into `agree`

Status: fixed

**Found by.** A model tester of the fixes to the roll call and to seals.

**How it showed.** A replica skipped an event, the room was idle for 35 s, and its server then died and was sealed. With three replicas `bisect` agreed, and `splits` dropped the room.

**Cause.** [A fix](sealed-log-with-a-parent-in-flight-is-called-skipped.md) took a hole's age to end at the log's last record, and let two other replicas agree past it.

**Fix.** A hole that the sweeper saw last stays a skip after the seal, and its listing keeps that word. Any other young hole at a sealed end refuses as `gap`, however many replicas remain.

**Test.** `TestASealKeepsASkipThatTheSweeperSawLast` in `internal/debug/verdict` fails without the fix. The find's script passes.

**Cost.** With no sweeper's word, as with `--exhaustive`, such a skip is refused and not named: the logs alone are those of a parent in flight. The other replicas have to be named for a verdict.
