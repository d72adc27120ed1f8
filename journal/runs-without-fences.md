# Runs without fences

Opening a log used to fence the writer before it, and the new run built on whatever had been saved by then. Three scripts broke that:

| Script | What the released code did |
| --- | --- |
| A replica calls `Log.Close` and is restored on another server at once | Dropped the old server's unsent records, and called the log whole |
| A cut-off recorder is killed, and another only opens the log, or restores | Forgot that the first run never closed |
| A takeover on two of five nodes | Closed a short log, and later called the hidden records `chain` |

All three have one cause: the opening decided what the log is, at the one moment when least is known. `internal/capture/node/runs_test.go`
was written first, and each of its first eight tests failed on that code. Figures are from a shared 32-core VM at a load average of about 30.

## Where does a late tail go?

The old run has records 101-105 in its spool, and the new one, which counts its positions, has begun. I weighed these on paper, and built only the last.

| Option | Trouble |
| --- | --- |
| The new run waits until the old one ends | A dead server stops the room's capture until someone seals it |
| It waits a while, and then leaves a gap for good | Safe and small, but neither the spool nor a seal ever makes the room whole |
| It leaves 2^32 positions free | Everything above `source.Source` counts on dense positions |
| Whoever brings the tail writes the later run again | A read of unbounded size in a recorder whose credential can't read, racing with a live writer |
| Readers compute the chain anew | A head costs a read of the whole run |
| **Readers move the later run** | Chains, checkpoints and a restore's `from` all hold positions |

That trouble came to three small rules.

- **Chains.** A span carries a `Move`: a distance, and a mask that is XORed with its hashes. The recorder's own chain can still be checked, also in an export,
  and it joins the chain before it. The mask changes whenever the records before it do, so a sweeper's anchors fail by themselves, with no new rule.
- **Checkpoints** of a moved run rest on other records than now precede them. A restore resets all that they hold, so they count from there on.
  I first took the restore from the nodes' list, and a test of expiry showed a run going blind for good once that had expired. The claim now keeps its position.
- **`from`** is stored as a run's tag and a number, and readers fill in the position. This also gave a snapshot its source before the nodes have answered.

Moved runs are the slow path: blocks are encoded again for an export, and sweepers read them through `Head`. So I kept two parts of the options that lost.
A run waits up to 0.3 s for the one before it to close, and after one that is still open it really leaves the gap of one position. A clean move and a lost spool then move nothing.
A later run begins at the reader's positions, not the stored ones, so a move doesn't pass on to it.

## What went

With no fence there is nothing to contest. A dead recorder's run goes on under its own epoch, and two recorders that send it send the same bytes. That removed meek and
resumed openings, giving way, outbidding, the session that never vouches, rivals, and a seal's own run. The local folder had its own reading of runs, and now uses
`succession`. The code still grew, by the moves, the overlaps, and the rules under which the first release's claims read as they did.

The price: a reader that hears only most of the homes can't trust a log past a run that didn't close, where a fence let it. And records that were never acknowledged
are no longer superseded, so other content at their positions is `chain`.

## A sent spool is not a close

A Go recorder's whole spool shows where its run ends, so I first had the next recorder close the run. The simulation failed 7 of 1,100 schedules: the restarted server was
applying events, its own claim had not landed, and the room got `agree` on the old end. Claiming before closing cured none of them, since a host opens a log only when
it has an event. Now the run is *drained*: its end is known, and the recorder that sent it vouches for the log until it stops. None of 2,200 failed in that way.
Claiming first stayed, for a log that one recorder closes and opens again.

## Two live writers

By number they fork the log where they differ. Counted runs never overlap, so they need evidence. "The old run's last record is later than the new one's opening" compares two
clocks, and would call clean moves forks. Instead a node says, in its acknowledgement, that a later run has records. A record that the host gives after that is proof with no clock.

That missed an old writer that gives just one more batch, or any number during a cut, and then closes. The log read as one run after the other, which is right if the second
begins with a restore, and otherwise invites a false `drift`. So the node also says for how long it has had those records, and the recorder knows how long ago it was given its last.
Two lengths of time need no common clock. It costs a reading of the monotonic clock in each counted `Append`. Comparing with the second run's epoch would have been free, but a standby opens
its log long before it writes.

That needs one node to hear both writers in time, and the first to live until it is told. `TestTwoLiveWritersThatNoNodeHearsTogetherForkTheLog` has four scripts in which that fails: the second is cut off,
it also began first, the first is killed, or the nodes restart. Each read as one whole log. So a claim now says when its host opened the log and how long after that it gave the last record, and the spool
keeps that for a killed one. Readers fork the log where a run lasted into the next. That does compare clocks, so it has two limits.

- **Only if the next run begins with no restore.** With one, the log tells of two real lineages, each with its own records, and no verdict on them is false. That is also how a standby takes over. So a wrong clock can't fork the log of a host that follows the manual.
- **Only by more than a second.** Some limit there must be. Let each writer's calls take d to arrive: an overlap of less than d, and a handover between hosts whose clocks differ by d, leave the same on every node.

| Also weighed, on paper | Trouble |
| --- | --- |
| Fork wherever another recorder's run begins with no restore | No clock, but a replica with durable state that just goes on is refused for good |
| The same, if its first event is a repeat or has no ancestors | Redelivery after a restart, and a new client's first event, look the same |
| Compare with the next run's epoch | A run that was cut off and goes on writing is given a later one |

Still missed: a first writer that is never told and never says how long it lasted, since its spool is lost. Its room refuses until it is sealed, and a seal then joins the two.

The script of two writers that don't overlap found another fault. A recorder that sent a dead one's spool didn't wait for the nodes' time. With a slow clock it took the next run for one from the future, and put the dead run after it.

## A fork at the edge of retention

Two of 10,080 aimed schedules (100101237 and 100102837) gave `agree` over forked positions. A second writer had been saved at once, and the first, which was cut off, some six seconds later.
Retention goes by arrival, so the later run expired first. Overlaps are found only among records that are held, and the earlier run supplies the log: for those seconds it read as whole.
The other order was always right, because there the run that expires is the one that supplies.

| Option | Trouble |
| --- | --- |
| Refuse as `chain` where the chain hashes that outlive the records differ (on paper) | Chains also differ where equal records came another way, and they don't say where a fork begins |
| Keep the later run's records until the earlier run's go (on paper) | Each node would lay out logs in order to expire, and it may not hold both |
| **A position expires with the first run that expires it** | An equal copy that arrived later is given up early, though never before the position itself is past retention |

That run also supplies the position, since only it has a checkpoint there. The seeds failed 37 and 40 times of 40 before, and 0 of 40 after.

Reading that through showed a second fault, in either order. If the side that has expired is the shorter, the other's records went on from its checkpoint, whose cut and state they never had.
That checkpoint now counts as one after a gap. No schedule showed it: their twins differ only in a time.

Still missed: a fork of which one side is damaged on every node that answers. It looks like a run that was recorded again to mend the damage.

## A run that no node knows

A server opens a log while it is cut off. Take any moment before it is heard, and a second world in which that server never ran: every node holds the same bytes in both. So no reader can tell them apart, and two pairs of such worlds want different answers.

| The nodes hold | With the unknown run | Without it |
| --- | --- | --- |
| A closed log | The replica has gone on, perhaps to a split | It is over, and `agree` is right |
| A closed run, and then one with automatic positions that restores a later cut, to a state that no log held there | The unknown run misapplied an event | A peer's snapshot was spoiled on the way, which is a `drift` |

To refuse in the first is to refuse every closed log for ever. So `agree` stands: it is true of the range that it names, which ends at the close. The second must be refused, since a `drift` would be a false culprit in one of its worlds.

So a log's head lists the restores that begin counted runs. If one has no provenance and no log held its state, it is held against its own log only, and otherwise refused as `earlier`. A bad load after a plain restart is still named.
The price is a spoiled snapshot from a peer, which now takes `Log.Snapshot` to be named. A run by number needs none of this, since it jumps what is missing.
I first had the recorder mark the record itself. That made it other content than the line that `cat` prints for it, which a test caught.

Two such pairs are still named as a `drift`, as a restore with no `from` has to be. The unknown run applied no new event, so the state did change at that cut, if perhaps by a repeat. Or it is a peer's, and the restore is by number or in the middle of a run.

`Log.Close` could wait until its opening is saved. But then a cut in capture stalls the product's handover, and a killed server never calls it. A host that wants that calls `Recorder.Flush` before it hands over.

## Following a log of several runs

The sweeper's cheap call checked only that the newest run was the same, so a late tail on an older one went unseen, in all four ways that `TestFollowNoticesALateTail` tries.
Sending every such log the slow way would have hit nearly all logs after the first deploy. Instead `Log.Epoch` digests how far each older run reaches and where it lies, and a node works out
the same digest from its own runs. A log of one run still costs one comparison.

## Whose clock?

With two moves during a pause, the openings reach the nodes in any order. So an epoch is the time at which the host opened the log, and a run may take its place before a later one.

| Clock | 300 schedules with clean moves, a quarter of them with servers up to a minute wrong |
| --- | --- |
| The host's | 11 showed runs in the wrong order or as `chain`, and one of those had a false culprit |
| The host's, corrected by the nodes' | None |

My first version read the real clock, which the simulation doesn't skew, and so passed for no good reason. The simulation makes clocks leap, which a recorder now
ignores. Clocks that are an hour wrong from the start are in `TestTwoMovesWhileTheNodesPauseKeepTheirOrder`.

Each vouch bounds a node's time from both sides, and a slow answer only widens the bounds. The recorder moves its clock by the least that the median node proves. So a right clock is
never touched, and keeps its microseconds. A first answer that a cut has held up proves little, and is asked for again. An opening now waits for two nodes' first answers.

A run by number needs no clock where it begins at the next position, in a gap that another began by jumping. That was an error, and now fills the gap.

## Cost

One `record` of 30,000 logs with a record each, timed once:

| | New logs | Second run | Third |
| --- | --- | --- | --- |
| Three nodes, released | 1.6 s | 2.9 s | 3.8 s |
| Three nodes, now | 1.8 s | 4.6 s | 4.4 s |
| A folder, released | 0.9 s | 1.4 s | 2.0 s |
| A folder, now | 1.0 s | 2.1 s | 3.1 s |

An opening lays the log out twice, once without its own run. I have not tuned that.
