# A zero lost its sign in a replay

**Found by** a model tester of reports (T10).

**How it showed.** A server held `-0.0`, a loader's snapshot had `0.0`, and the next event went by the sign. The server was named as having misapplied it. `compare` said `differs` of a healthy room with such an event.

**Cause.** The canonical form has one zero, and nothing noted that a record had had the other.

**Fix.** The recorder lists an input's negative zeros in a mark after the build, and a replay is given `-0.0` there. Hashes still have one zero, so that room is now `disputed`, with nobody blamed. [The decision](../numbers-that-records-mark.md) has the other ways.

A model tester of this fix found that the built-in reducer then rejected a count of `-0` (X3). A keyed event that isn't taken with its signs is now given plain zeros: `TestAReducerOfWholeNumbersIsGivenThem`.

**Cost.** An append looks for a minus sign in its inputs. Records that an earlier release stored have no signs, and can still be blamed so until they expire.

**Tests.** `TestAReplayGetsTheSignOfAZero` in `internal/cli`, `TestRecordsKeepSignsAndExactDecimalsApart` in `recorder`, and `FuzzSpellings` in `history`.
