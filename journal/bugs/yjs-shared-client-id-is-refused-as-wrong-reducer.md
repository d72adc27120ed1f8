# With a shared Yjs client id, `bisect` named a later pair, or called the reducer wrong

Status: fixed; the residue is a limit

**Found by** a model tester of the clients and connectors.

**How it showed.** Of 40 rooms whose servers went on editing, storing and loading, one got a later pair than the earliest and one was refused as `reducer`. Both were right if the reducer kept nothing loaded.

**Cause.** For the first, a loaded document stood in for any other of its hash, which leaves out where tombstones lie. For the second, Yjs throws when it replays the clashing events on a document that was never saved and loaded, as the real ones were.

**Fix.** A reducer that holds states may give `own_hashes`, and a state stands in only for one with both hashes equal. A snapshot then stands in only for the same bytes. In 60 new rooms the answers with and without loaded documents were the same.

**What is left.** The second room is refused as `undecided`: only a failed trial gives `reducer`. Each of its lineages replays soundly in its own order. Yjs throws only on orders in between, which the search for the two events needs. `TestAnOrderThatTheReducerFailsOnHidesWhichEventsClash` in `internal/debug/verdict` plays two rooms with equal records and different pairs, which only such an order tells apart. Its reducer is a stand-in: no twin was made with Yjs itself.

**Test.** `TestStatesThatDifferOnlyInTheirOwnHashDoNotStandInForEachOther` in `internal/debug/replay`, and "a document stands in for no other whose tombstones lie elsewhere" in `integrations/yjs/test/verdicts.test.ts`. The next test there asserts that refusal.

**Cost.** One more load for each snapshot that a replay meets.

**What failed on the way.** Saving and loading the document just before the event that Yjs throws on didn't help.
