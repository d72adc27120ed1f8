# One slow answer of the reducer delays a room's next page ten times as long

Status: fixed

**Found by.** A model tester of the clients and connectors.

**How it showed.** The reducer took 8 s over one answer while a room was listed. That room's next split was posted after 83 s, while `splits` said that the sweeper was 0 s behind.

**Cause.** A room was listed again only after ten times as long as its last listing had taken, waits included, with no bound.

**Fix.** That rest is 10 seconds at most.

**Test.** `TestOneSlowAnswerOfTheReducerDoesNotDelayTheNextSplit` in `internal/debug/verdict`, which stalls each call in turn. The find's script passes.

**Cost.** A room whose listing takes over a second can take more than a tenth of a core: half of one, if it takes 10 s. That wasn't measured.
