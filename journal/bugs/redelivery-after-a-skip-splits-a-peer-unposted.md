# A redelivery that mends one replica and splits another is never posted

Status: fixed

**Found by.** A model tester of the sweeper's fixes.

**How it showed.** A skip was posted, and its event came again to all. The peer's lasting `duplicate` was listed, but not posted.

**Cause.** Any finding on the same event took over a ledger entry that had just left the list.

**Fix.** A skip or a repeat takes over, or gives up, an entry only for the same kind on the same replica.

**Test.** Three cases of `TestAnEventThatSplitsARoomAgainIsPostedAgain` in `internal/debug/sweep`.

**Cost.** None known.
