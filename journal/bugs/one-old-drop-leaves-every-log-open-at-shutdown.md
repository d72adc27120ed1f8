# One dropped line left every log open at a Node server's stop

**Found by** a model tester of the clients and connectors.

**How it showed.** Rooms that were loaded long after a backlog were refused as `unflushed` once the server had stopped cleanly.

**Cause.** The recorder ended no log if it had ever dropped a line.

**Fix.** It checks and ends each enlisted log, since one that lost a line has its gap. Only logs that were written past the package stay open.

**Test.** "a line that was dropped long ago keeps no log from ending, and no other from agreeing", which failed without the fix.

**Cost.** None.
