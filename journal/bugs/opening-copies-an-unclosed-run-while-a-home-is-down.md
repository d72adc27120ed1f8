# An opening copies a whole unclosed run while a home is down

**Status: open.** Found by the model that fixed [a wider bug](opening-copies-the-whole-run-while-a-home-is-down.md).

**How it shows.** With two copies and a home down, a log whose recorder was killed is opened only once all of that run is copied to a spare.

**Cause,** by reading. Every record of an unclosed run that only one answering node holds is taken for unsaved.

**To see it:** `SPLITPOINT_OPEN_BUGS=1 go test ./internal/capture/node -run 'TestAnOpeningCopiesLittleOfARunThatNeverClosed'`

**What a fix needs.** Only a run's last shipment can be unsaved, but nodes don't keep where that began. By its limit of bytes it may have half a million records, so a bound by count gains little. Times of arrival prove nothing, since repair brings one shipment in pieces. A wrong guess would lose records where today an opening only waits, so none was built.
