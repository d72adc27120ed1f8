# A pair agreed while a resync's source was unsent

Found by a model tester of suspected faults. Its script now passes, since a silence refuses closed logs. The cause is untouched, and [still shows with live ones](live-pair-agrees-while-a-resyncs-source-is-unsent.md).
