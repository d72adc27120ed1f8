# A healthy Redux room got `misapplied` if a member was `null`

**Found by** a model tester of the packages.

**How it showed.** `remove` left `null` as a tombstone, and `add` tested for `undefined`. Two servers got them in different orders, and ended equal.

**Cause.** A record has a null member as absent, so both seemed to have had the same inputs.

**Fix.** An event that may have met such a member is replayed at once on its own record, for at most 0.5 s. If it comes out otherwise, the log gets a gap, and `onError` names the collection. If not, its build is marked `(with nulls)`, and the reducer command tries both readings.

**Test.** "a null member is a gap only if the event comes out otherwise without it", which failed without the fix.

**Cost.** One more run for such an event. A reducer that tells `null` from absent gets gaps. One that never ends without its nulls stalls the server for 0.5 s, until that has happened three times in a row. By reading, Immer then no longer freezes its results in that process.

That bound [has since changed](redux-slow-events-leave-gaps-in-every-room-for-good.md).

**Not chosen.** A value of its own for `null` would make such rooms agree, but changes the state's hash: each would drift at the upgrade. A gap for every null member would end the verdicts of reducers that follow the manual.
