# Two sweepers drop their alerts in an outage

**Found by.** A model tester of the alerts.

**How it showed.** Two of three nodes were killed, and Alertmanager restarted. Of 40 alerts, 0, 0 and 19 came back. One sweeper alone brought back all.

**Cause.** Each sweeper sees its own loss of the nodes a check-in before the other's. So each gave all its rooms to the other for a moment, and dropped their files. With most nodes down neither could read a ledger again.

**Fix.** A sweeper gives up files only while most nodes answer it, as one that reaches none already did.

**Test.** `TestTwoSweepersKeepTheirAlertsThroughAnOutage`, seen to fail without the fix.

**Cost.** A sweeper that reaches only a few nodes goes on counting its former rooms in its gauges.
