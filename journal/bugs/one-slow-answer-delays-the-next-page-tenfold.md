# One slow answer of the reducer delays a room's next page ten times as long

Status: fixed

**Found by.** A model tester of the clients and connectors.

**How it showed.** The reducer took 8 s over one answer while a room was listed. That room's next split was posted after 83 s, while `splits` said that the sweeper was 0 s behind.

**Cause.** A room was listed again only after ten times as long as its last listing had taken, waits included, with no bound.

**Fix.** Where the pass has found something new, the quicker of its last two listings counts.

**Test.** `TestOneSlowAnswerOfTheReducerDoesNotDelayTheNextSplit` in `internal/debug/verdict`, which stalls each call in turn. The find's script passes.

**Cost.** Stalls in two listings in a row still delay the next, and one stall still delays a skip, which only a listing shows.

**What failed on the way.** A rest of 10 s at most [let slow rooms fill the sweeper](slow-listings-delay-every-other-rooms-page.md).
