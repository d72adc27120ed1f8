# A pair agreed while a resync's source was unsent

Found by a model tester of suspected faults. Its script first passed only because a silence refuses closed logs. The cause was [fixed later, with a test of live ones](live-pair-agrees-while-a-resyncs-source-is-unsent.md).
