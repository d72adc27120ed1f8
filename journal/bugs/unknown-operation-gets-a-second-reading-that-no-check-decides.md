# A second reading that no check decides

- **Found by** a model tester of the debugger.
- **Showed:** An old build rejected an event, and the report added "or had drifted before it", though checks listed the state on both sides.
- **Cause:** Each key that the record doesn't list counted as assumed, whatever followed.
- **Fix:** A drift that hid a key from the event would still be there afterwards. So if the next event or listing to show each such key finds the assumed value, the claim is `Confirmed`, and has one reading. A check before the event decides nothing.
- **Test:** `TestALaterCheckRulesOutTheDriftOfAnAssumedKey` in `internal/debug/verdict`. The tester's script passes.
- **Cost:** Up to 4,096 more records are read. A split that a sweeper listed before the check came keeps both readings in the list.
