# A registered load that was given up forked its log

**Found by** a model tester of the packages.

**How it showed.** A Node server awaited `recorder.open`, and its load then failed. Another server loaded the replica, and the healthy room was refused as `gap`. When the first server later loaded it after all, the log was forked for good.

**Cause.** The package had no way to give up a load, so the empty run stayed open. `record` then took the next `open` line for that same run, whose records so lay before the other server's.

**Fix.** `record` gives up a load that was answered and never began when its log is opened again, whatever the writer. One that is still unanswered is shared, since its writer may yet load on that answer. The package has `recorder.giveUp`, which ends the first refusal.

A host that doesn't call it is refused until it opens that replica again or closes its recorder, as a Go host is that doesn't close its log. The package could give up by itself after a while. But a slow load would then hold a state of which neither the registry nor the nodes know, and that can give a false `agree`.

**Tests.** `TestALoadThatNeverBeganIsGivenUpByTheNext`, and the Node package's test of a registry.
