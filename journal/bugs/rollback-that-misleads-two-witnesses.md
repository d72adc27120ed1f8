# A rollback that misleads two witnesses passes for a restart (open)

**Found by** the model that fixed [the bug for one witness](peer-that-missed-a-life-proves-a-rolled-back-disk.md).

**How it shows.** Node c hears a stop, and is cut off. In its next life, on another machine, a saves a split with b, from a recorder that then ends. Then b dies, and a starts on its first machine and its volume from before that life. Once c's link returns, `bisect` agrees. The report says that it takes the restart on trust.

**Cause.** Both the machine's memory and the peer confirm the stop that the disk knows of. Only the dead node knows of the later life.

**Tried.**

| Attempt | Outcome |
| --- | --- |
| The recorder as a third witness | It is one already, for as long as it runs. It sees the disk's wear go back, and declares its past runs again, so the room is refused as `gap`. `TestARecorderThatSawAnUndoneLifeShowsWhatItLost` now holds that. |
| Confirming a restart only if the absent node fell silent before the stop | It refuses the past above. But it also refuses an ordinary restart during which a peer dies, and still agrees on the second past below. Not kept. |
| [One witness at a time](../proving-a-disk.md), which forbids the undone life | It stopped the cluster after one ordinary fault, and was undone. |

**No fix is possible** that still answers beside a dead node:

| | An ordinary restart | The rollback |
| --- | --- | --- |
| At first | b dies. Five seconds later a stops, and c hears that. | The same |
| For the next 20 s | Nothing runs but c. | a's volume is copied. b returns, and a starts from the copy on another machine. Neither can reach c. A recorder that can't either saves a split on them, and ends. Both die. |
| Then | a starts on its machine and its volume. | The same |
| The right answer | `agree` | A refusal |

a's volume, its machine's memory and c's disk and memory have the same bytes in both, since nothing that ran in between touched them. All that it did touch is dead or gone. So a program gives one answer to both, and the left column is the restart that a cluster with a node down must get through.

**Test.** `TestOpenBugARollbackThatMisleadsTwoWitnessesHidesNoSplit` in `internal/capture/node`, expected to fail. Its second case is the right column, and "a new machine" in `TestAnOrdinaryRestartBesideADeadNodeIsAnswered` has even fewer witnesses than the left.
