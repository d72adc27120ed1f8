# A dead server's spool went last if an empty run had come after it

**Found by** a model tester of the clients.

**How it showed.** A run that no node had heard of came from a spool, after the log had been opened once with no record and twice more. Its events came last: a false `duplicate`, or a fork of the live writer.

**Cause.** An opening names a whole range of epochs as having added nothing. That covered the unheard run, so it was given a new epoch.

**Fix.** A run that was overtaken keeps its epoch wherever that lies, and its claim says `Late`, which the range doesn't cover. Nor does it cover any run with a record or an end.

**Test.** `TestAnUnheardRunKeepsItsPlaceAmongEmptyOnes` in `internal/capture/node`, and the simulation's "unheard run before empty ones", which failed 12 of 30 times on the old code.

**Cost.** A late run that adds nothing is forgotten only with expiry.
