# Equal rows cost a Node room its verdict, if its reducer changes a library's clone (open)

**Found by** a model tester of [the same bug's fix for `structuredClone`](equal-objects-in-plain-json-cost-the-verdict.md).

**How it shows.** A reducer copies equal rows with lodash's `cloneDeep`, and changes one. An `order` split is `undecided`, and a `misapplied` event is `disputed`. A healthy room that also [holds some constant twice](one-shared-constant-refuses-a-healthy-room-with-equal-rows.md) is no longer refused.

**Cause.** Such a clone keeps as one what the doubting run has made one, so a change reaches every row. Only the global `structuredClone` can be made to part them.

**Tried.** To leave that run out where the record has no `=` names both splits, and still refuses the healthy room. But no record of v0.6 has a `=`, and nothing tells one from a newer record with no object twice. A replay of such a record is then sure of [the outcome that got a sound replica blamed](node-identity-blames-a-sound-replica.md).

A record now says which objects were one, but only where some were. To say "none" too would mark nearly every event, and would hold only for its own inputs: an `order` split needs a replay on what another event left, which may have made two rows one. Another idea was to drop the doubt where the two runs differ only inside a new object that is held twice. But `rows.map(r => r === picked ? DONE : r)` looks the same. Neither was built, since each trades a refusal for a wrong answer.

**What would fix it.** Replays that hand on which of their outputs are one object.

**Test.** "a slip is named though the reducer changes a library's clone of equal rows", in `integrations/node/test/lanes.test.ts`, is expected to fail.
