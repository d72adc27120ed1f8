# A power cut wiped a run that no node had heard, and its log read as closed

Status: fixed

**Found by** a model that read the code, as a lead.

**How it showed.** A closed room was loaded and split on a server that reached no node. Its power failed 3 s later. The next recorder found nothing in the spool, and `bisect` agreed.

**Cause.** The spool's file was never fsynced, so for up to half a minute nothing on any disk told of the run.

**Fix.** It is fsynced, in the background, whenever an opening has reached no node after 0.5 to 1 s. The run is then sent as one that didn't close, and its room refuses.

**Test.** `TestARunThatNoNodeHasHeardOutlastsAPowerCut` in `recorder`, and `TestASlowSyncHoldsNothingUp` in `internal/send/spool`.

**Cost.** Up to two fsyncs a second while logs are opened and the nodes are slow or out of reach.

A run that was opened in the last second was [mended later](power-cut-wipes-a-run-that-log-had-accepted.md).
