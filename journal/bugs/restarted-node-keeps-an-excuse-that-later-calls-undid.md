# A node that restarts keeps an excuse that a recorder's later calls had undone

Status: open

**Found by.** A model tester of the last fixes.

**How it showed.** One node's zone was cut off, and `seal --silent-for` there excused a server that still called the others. The server was then cut off and split a closed room. The node was restarted and joined again, and `bisect` agreed.

**Cause.** [A later call undoes an excuse](excuse-at-a-higher-turn-hides-a-later-call.md) if it came after the node learnt of that. The stored roll doesn't keep that time, so after a restart it is the present.

**Fix.** None was tried, for lack of time.

**Test.** `TestOpenBugARestartKeepsNoExcuseThatLaterCallsHaveUndone` in `internal/capture/node`, which is expected to fail.

**Cost.** None known.
