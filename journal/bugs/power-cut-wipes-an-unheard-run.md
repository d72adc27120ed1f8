# A power cut wiped a run that no node had heard, and its log read as closed

Status: fixed; the residue is a limit

**Found by** a model that read the code, as a lead.

**How it showed.** A closed room was loaded and split on a server that reached no node. Its power failed 3 s later. The next recorder found nothing in the spool, and `bisect` agreed.

**Cause.** The spool's file was never fsynced, so for up to half a minute nothing on any disk told of the run.

**Fix.** It is fsynced, in the background, whenever an opening has reached no node after 0.5 to 1 s. The run is then sent as one that didn't close, and its room refuses.

**Test.** `TestARunThatNoNodeHasHeardOutlastsAPowerCut` in `recorder`, and `TestASlowSyncHoldsNothingUp` in `internal/send/spool`.

**Cost.** Up to two fsyncs a second while logs are opened and the nodes are slow or out of reach.

**Residue.** A run that was opened in the last second before the power failed, or while the disk failed too. `Recorder.Log` could wait for the disk or a node, but either would let capture stall the product.

**Rule.** An answer covers the logs that it names, up to the ends that it names. Nothing of the run was acknowledged, and a later run that doesn't join on by its values is a `gap`, never a culprit.

**Two pasts.** `TestAPowerCutInARunsFirstMomentsLeavesItsLogAsItWas` in `recorder` plays that cut and a log that stayed closed, and the nodes get the same records. A verdict up to the close is true of both, and `TestAnAgreementEndsBeforeARunThatAPowerCutWiped` in `internal/capture/node` asks for it. `TestNothingDurableTellsOfARunInItsFirstMoments` shows that no disk was synced in between. A [later run's label](power-cut-drops-a-middle-run-with-no-gap.md) tells of the lost one, if that reaches the disk.
