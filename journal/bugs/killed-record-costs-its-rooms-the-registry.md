# A killed `record` costs its rooms the registry (open)

**Found by** the independent check's schedule `registry`.

**How it shows.** A registered `record` that gives its own positions is killed. The next one on its spool gives all the lines again, goes further and closes the logs. The room agrees while all recorders are heard. While any other is silent, it is refused as `unflushed`, and a skip near its end isn't named, though that recorder never had the room.

**Cause.** The first run never closes. It isn't `Drained` either, since `record` may have held lines that never reached its spool. So `view.holdersAmong` takes it for an open run that nobody vouches for, which a silent recorder may have out of a spool. No claim says that this spool has been sent.

With automatic positions such a room has a gap, and is refused anyway.

**Test.** `TestARunThatItsHeirHasOvertakenIsHeldByNoSilentServer`, expected to fail.
