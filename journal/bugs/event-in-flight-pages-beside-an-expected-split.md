# An event in flight paged beside an expected split

**Found by** a model tester, among 1,500 rooms with delayed delivery, of which half differed as expected.

**How it showed.** A few rooms that differed only at the expected path were posted as a `suspect`.

**Cause.** A listing compared two lineages' values of a key once each had the other's last event on it. An earlier one could still be in flight: one replica had applied `p` and then `q`, and the other only `q`.

**Fix.** Values that differ by more than is expected count only if neither rests on an event that the other lineage lacks. Otherwise the last match is compared, as for any event in flight.

**Test.** `TestAnEventInFlightBeforeASharedOneIsNoMaskedFault` in `internal/debug/sweep`.
