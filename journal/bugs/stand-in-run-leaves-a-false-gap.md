# Restarts while a spool was sent put a false gap in its log

Status: fixed

**Found by** a model tester of the fixes to the nodes.

**How it showed.** A server spooled several runs of one log in an outage. Its successor stopped while it sent them, and the next before it reached a node. The log then had an empty, open run at its end, and the room was refused for good.

**Cause.** [The stand-in for a lost run](power-cut-drops-a-middle-run-with-no-gap.md) is made for a run that was only sent, too, and counts on the nodes to know its tag. But it stayed in its maker's spool, and so came last in the next recorder's line, where its opening looked only at later runs. And the nodes forget a run that added nothing.

**Fix.** The next recorder drops a stand-in, and makes its own. Its opening looks at all of the log's runs. A label names only a prior run that has records with automatic positions.

**Test.** `TestRestartsWhileASpoolIsSentLeaveNoGap` in `internal/capture/node`. Only its case with empty runs failed before; the tester's script shows the other.

**Cost.** None.
