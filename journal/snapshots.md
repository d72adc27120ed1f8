# One call at a snapshot

A verdict follows a restore back to the replica that the snapshot came from. That needs three things which products got wrong or
left out: a check at the source, the snapshot's cut, and `from`. `Log.Snapshot` records the first, and returns the other two as text.

## What the result doesn't hold

My first sketch put the state hash in it too, so that `Restore` needed nothing else. That makes every restore equal to its source by
construction, and hides the very faults of saving and loading that it is there to show. The host hashes what it really loaded.

## Who knows the cut

The pump already tracks each log's cut, but only as far as it has sent, and never sees a record that the spool refused.
Asking it would make `Snapshot` wait for the network. So the cut has to be kept a second time, in `Append`.

| `BenchmarkAppend/event`, 1,000 origins a log, three runs on a busy machine | One log | 750 logs |
| --- | --- | --- |
| Without | 491, 510, 459 ns | 619, 691, 664 ns |
| Keeping the cut | 651, 627, 611 ns | 1,343, 1,274, 1,386 ns |

I had guessed 40 ns. With many logs it is two cold lookups of an origin's name, and doubles the time on the applying goroutine, as well
as a log's memory for origins. Many products keep a version vector anyway. So it is an option, `TrackCuts`, and without it or a cut
`Snapshot` fails at its first call. It also fails where the log has missed an event or went on from an earlier run without a restore:
a cut with false holes would be reported as skipped events.

## `from`, with automatic positions

A log's offset comes from the nodes, and nothing may wait for them. A guess would name another record, and blame the restored replica
for differing from it. So until the offset is known the result has no `from`. The verdict then looks for a lineage that held that state
at that cut, and the check is there to be found. What is lost is the blame for a snapshot that was also loaded wrongly.

That held until a late tail could move a run. The result now names the check by its run and number, which needs no offset:
see [Runs without fences](runs-without-fences.md).

## Noting keys

`reducer.Track` wraps `Get` and `Set`, and reads each value after from the store again, so that a store which loses a write shows.
It has no way to scan keys: a scan reads every key's absence, which no list of keys can record.
