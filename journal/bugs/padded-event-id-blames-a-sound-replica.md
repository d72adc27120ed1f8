# A padded event id blames a sound replica

**Found by** a model tester of the clients, with plain JSON and no fault.

**How it showed.** The host wrote ids such as `kim:0003`, so that they sort as texts, and its reducer kept the greatest as a key's last writer. The healthy room got `misapplied`, `compare` said `differs`, and `rebuild` printed other ids.

**Cause.** A record has the id's number, and a replay was given that printed anew, as `kim:3`.

**Fix.** The parser of lines notes the width as a mark of the record's build, as it does for floats. A reducer command is given the id as it was written, and the build without that mark. To refuse such ids would have lost records that v0.6 takes. A line that v0.6 saved still counts as the same when it is given again.

**Its regression.** A model tester of that fix recorded one replica with v0.6 and one with the fix. Only the second's replays fitted, so the first was blamed, where before both had missed alike. A record with no mark is now replayed with its padded id if it has newly stored that, and not the plain one.

**What is left.** An event of v0.6 that only compares its padded id, and stores none, is replayed with the plain one. Its record can't tell, and a peer's mark isn't tried.

**Tests.** `TestAReducerCommandIsGivenAnIDAsItWasPadded` in `internal/cli` failed without the fix. So did `TestARecordWithNoMarkIsReplayedWithThePaddedIDThatItStores`. A third guards lines that are given again.

**Cost.** About 17 bytes a record before compression, only where ids are padded. It is a new mark in a free text, so no format's layout changes.
