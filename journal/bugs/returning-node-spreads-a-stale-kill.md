# A node that came back made a cut-off recorder pass for killed

Status: fixed

**Found by** a model tester of the fixes to nodes and logs. 9c810b3 agrees here too.

**How it showed.** A proxy restarted, so all nodes took a recorder for killed, and one of them died. The recorder called the others again, was later cut off, and split a closed room. Once that node was back, `bisect` agreed.

**Cause.** The stored word that a recorder has [hung up](one-reset-connection-makes-a-silent-recorder-pass-for-killed.md) has no date. The node took its peers' date for it, and they took its word as the newer.

**Fix.** A call after a hang-up raises the recorder's turn, as one after an excuse does. The word holds only for its own turn, and the highest turn stands, so no times are compared.

**Test.** `TestARecorderThatHasCalledAgainIsNoLongerKilledOnANodeThatMissedThat` and `TestARecorderThatHasCalledAgainCanStillBeKilledOrExcused` in `internal/capture/node`.

**What failed on the way.** At first a call that had been held up since before a real kill raised the turn too, and the dead recorder refused every closed room. Only a call with a fresh token or connection does (`TestACallThatWasHeldUpDoesNotBringAKilledRecorderBack`).

**Cost.** If only one node knows the higher turn, and is down while an heir comes and goes, the recorder is waited for again until `seal --silent-for`.
