# The registry kept a useless connection, or never made one

**Found by** a model tester of outside assumptions (Z20, Z21, Z22).

**How it showed.** `record` stayed on a standby for good. With a dead first host it never reached the second. Behind PgBouncer its prepared statements clashed. It said none of this.

**Cause.** Nobody owned the connection. A failed statement left it in the pool, a call's 2 s included connecting, and errors were dropped.

**Fix.** `registry/postgres` closes any connection on which a call fails, and lets two attempts to connect outlast their calls. `record` prepares no statement, gives each host 2 s, and passes over standbys. The registrar warns each time that its reads begin to fail.

**Cost.** `record` has each statement planned anew. A Go host opens its own pool, so it sets those three in its URL.

**Tests.** `TestAConnectionToAStandbyIsGivenUp` and `TestAConnectionThatTakesLongerThanACallIsMadeForTheNext` in `registry/postgres`, `TestSeveralServersUseTheRegistryThroughAPooler` and `TestTheRegistryIsFoundBehindAStandbyAndAFrozenHost` in `internal/cli`, and `TestTheHostIsToldOnceEachTimeThatTheRegistryFails` in `internal/send/registrar`.
