# A Yjs log that opened during a backlog got no snapshot, and its room agreed over a split

**Found by** a model tester of the clients and connectors.

**How it showed.** A fault that a later write hid was never named, though nothing had been dropped.

**Cause.** A snapshot that couldn't be spared was thrown away, also a log's first. `bisect` passes over events that no snapshot leads to.

**Fix.** A snapshot without which events can't be replayed goes with its event, and is dropped only with it. Any other is taken again once it can be spared. After a loss one is due at once.

**Test.** "a log that opens during a backlog gets its snapshot, and a fault that a later write hides is named" and "a snapshot that is put off by a backlog is taken once that has gone", which both failed without the fix.

**Cost.** Documents that are first edited during a backlog use up its room sooner.

**What is left.** No snapshot leads to the first event after a loss, nor to any of a document that is loaded at over 23 MiB.
