# A recorder that ends while all nodes are down gets every closed room refused

Status: a limit

**Found by** a model tester of the fixes to nodes and logs.

**How it showed.** An idle `record` exited 0 while all nodes were stopped. Once they were back an unrelated closed room was `unflushed`, and `status` listed nothing.

**Cause.** No node heard its leave or saw it hang up, so [the stored roll](node-restarts-forget-the-cut-off-recorder.md) has it as cut off.

**Why it stays.** A recorder that is cut off during that outage, and then loads the room, leaves the nodes the same roll. There the room must be refused. `TestNoNodeCanTellAnEndThatItMissedFromACut` plays both pasts. The older behaviour, which forgot both, gave a false `agree`, and was worse. A recorder could wait for a node before it ends, but then an outage of capture would hold up the product's shutdown. The next recorder on its spool folder ends the refusal, and so does the `seal --silent-for` that it names.

**A kill just after a cut.** One that is killed within seconds of being cut off from one node leaves that node a silent connection, and the others closed ones. So does one that is cut off from all while a proxy closes the others, and [there `agree` was wrong](one-reset-connection-makes-a-silent-recorder-pass-for-killed.md). The same test plays both. `tools/faultcheck/namespaces.sh` meets this whenever it cuts a node off from the recorders during the short life of one that it kills.

**[Rule](../unheard-runs.md).** The refusal is true in both pasts. It comes at once, with a command that answers up to the close, `status` lists the recorder, and the timer in `deploy` excuses it: `TestNoLeaseEndsTheWaitBeforeAnAgreementPastAClose`.
