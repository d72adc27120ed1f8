# An opening copies a whole unclosed run while a home is down

**Status: open.** Found by the model that fixed [a wider bug](opening-copies-the-whole-run-while-a-home-is-down.md).

**How it shows.** With two copies and a home down, a log whose recorder was killed is opened only once all of that run is copied to a spare.

**Cause,** by reading. Every record of an unclosed run that only one answering node holds is taken for unsaved.

**To see it:** `SPLITPOINT_OPEN_BUGS=1 go test ./internal/capture/node -run 'TestAnOpeningCopiesLittleOfARunThatNeverClosed'`
