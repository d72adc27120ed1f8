# Without leave to start a worker, each large line killed `record`

**Found by** a model tester of hosts. Under Node's permission model the room was refused as `gap`.

**Cause.** A regression: the package had only a thread to write a backlog.

**Fix.** If no thread starts, a timer writes the backlog, and an exit drains it.

**Test.** "a server that may start no thread still hands over a backlog" fails without the fix.

**Cost and what is left.** Such a server's backlog waits while its event loop is busy.
