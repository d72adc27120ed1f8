# `status` listed live recorders as silent just after one node's pause

Status: fixed

**Found by** a model tester of the operator's tools.

**How it showed.** For about a second after a node resumed, `status` said that a recorder which had been saving to the other two had been silent for 13 s.

**Cause.** A node lists a recorder that neither it nor a peer that answers has heard, and its connections to its peers had been dropped too. `status` united the nodes' lists.

**Fix.** `status` and `seal` ask every node when it last heard each listed recorder, and drop those that one has heard within 10 s.

**Test.** `TestARecorderThatOneNodeAloneMissesIsNotListedAsSilent` in `internal/capture/node`.

**Cost.** One more call to each node while any log is listed, which readers may now make. That node's own metric still counts the logs for as long.
