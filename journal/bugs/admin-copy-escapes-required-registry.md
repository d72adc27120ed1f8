# A server on an old copy of `admin.json` escapes a required registry

**Found by** a model tester of the roll call. It came with the rule that lets a credential require a registry, and needs a cluster that uses that.

**How it shows.** Copy `admin.json`, and then [require a registry](../requiring-a-registry.md). Cut a server and one node off from the other two. Start `record` there on the copy, with no registry, and have it open a replica and misapply an event. `bisect` reaches all nodes, and says `agree` until the cut ends.

**Cause.** `Map.RequiresRegistry` leaves out the admin's credential, which can record and can't be revoked. Only a recorder's start guards it, by the map in its own file. `rowsTellAll` then ends the roll call without the third node.

**Weighed.**

| Way | What it costs |
| --- | --- |
| Nodes refuse such a session | The server then runs unheard, which gives [the same answer](agree-over-unheard-move.md). |
| Roll calls wait for the third node again | That is the half second on each question beside a silent node, which the rule is there to save. |
| The admin's credential never records without a registry | It breaks those who record with it, and doesn't bind v0.6. |

**Fix.** The second way: the rule was undone, and is [an experiment](../../experiments/required-registry), which has this bug's test.

**Test.** `TestANewRecorderThatOneNodeKnowsRefusesAtOnce` and its neighbours hold a roll call to the last node.

**Cost.** Half a second for each roll call beside a silent node, as before that rule.
