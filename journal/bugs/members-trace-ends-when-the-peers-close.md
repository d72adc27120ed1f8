# A room agreed over a member's missing run once its peers closed

**Found by.** A model tester, on real processes.

**How it showed.** A listed member went on at a server that had reached no node, and misapplied an event. The room was refused while its peer ran, and agreed once that closed.

**Cause.** `listerOf` counted only running peers.

**Fix.** A peer also counts if it still changed over 10 s after the member's writer had left, by the nodes' clocks. Exports keep those times. The first form believed a host's fast clock: `TestAPeersFastClockOutlastsNoMember`.

**Test.** `TestAListedMembersMissingRunStaysInDoubtOnceItsPeersClose`, and the tester's script.

**Cost.** A room whose list keeps a replica that left stays refused after it closes.
