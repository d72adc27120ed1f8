# Checks that the recorder asks for

A change to a key that no event touches shows only in a check, and a log that began late with no restore gets no `agree` without one. Hosts had to remember to call `Log.Check`. A check at the wrong position is worse than none: it is a false drift, on a healthy replica.

These were weighed by reasoning, and only the last was built.

| Design | Fault |
| --- | --- |
| `Append` calls the host's function when a check is due | It puts a hash of the whole state on the applying goroutine, and never checks an idle log. In a host that applies a batch and then appends it, the state is ahead of the log. |
| A goroutine calls the function, and keeps the result if no record came meanwhile | It misses an event that is applied and not yet appended. A busy room never gets a check. |
| The recorder takes a lock of the host's | It is right only if every `Append` is under that lock, which nothing can verify. Hosts with a loop or a queue have none. |
| The host says which event came last | A repeated event or a restore has the same last id, and repeats are among the faults to be found. |
| The host gives a count, and a check that is ahead waits for the log | A count that is always one too high would misplace every check. |
| **The host gives a count from where its state holds still, and only an exact match is recorded** | The host keeps a counter. One that is wrong gets errors in place of checks. |

The comparison and the append share the log's lock. In `TestACheckNeverLiesAtAnotherStatesPosition` a host with no lock at all reports 3,000 times while it applies, and each check that is kept has its position's state.

On a real cluster, with two replicas of 300 events that were watched every 20 ms, a healthy room agreed and a quiet change to one key was a `drift`. Logs that began late with no restore agreed, and unwatched were refused as `earlier`.

At first a check counted as a record of the host's, and the manual said to close a log before its replica moves. A model tester froze an idle server, which can't do that, and moved the replica. On waking it wrote a check, and the healthy room was `chain` for good, while its unwatched twin agreed. A check changes no state, so it is now a late tail like any other, and only the host's own records make a second writer. Asking the nodes before each check would not do: the replica can move between the answer and the write.

The first check waits for the log's first record. Before that the state is tied to no events, and a replica that is still fetching its snapshot would state that it is empty.

The warning for a reopened log with no `Restore` has a callback of its own. Hosts that follow the docs may take any `OnError` for a loss.
