# The spool of a log that the first release had sealed was acknowledged and left out

**Found by** a model tester of the operator's tools.

**How it showed.** After the upgrade a server sent 100 spooled events of a sealed log. They were acknowledged, `cat` lacked them with no gap, and the healthy replica was blamed for `skipped`.

**Cause.** The first release sealed and opened logs with a fence, which readers still applied. Nodes no longer refuse a fenced run's records, so its recorder took them for saved.

**Fix.** A run of that release is marked `Late` when a spool opens it again. Its fence is lifted once it has records past it. They then count like any late tail: they undo a seal, and with automatic positions they move that release's later runs too.

**Test.** `TestUpgradeWithAllStopped` in `internal/lab/upgrade`, rooms "sealed" and "sealed-by-number".

**Cost.** None. Tails that the first release superseded stay so, unless a spool brings them.
