# A late `end` line hid a live writer

**Found by** a model tester of the clients.

**How it showed.** An `end` line from a replica's old server came a second after the new one had opened the log. The log read as closed from then on, so `bisect` agreed while that writer was frozen or dead.

**Cause.** A run that said that the log was over ended every earlier run, however far those went afterwards.

**Fix.** Its word holds only while no record lies past where it found the log.

**Test.** `TestAnEndLineDoesNotEndAWriterThatHasGonePastIt` in `internal/capture/node`.

**Cost.** A tail that comes after an `end` line opens the log again, until its run closes or is sealed.
