# A padded event id blames a sound replica

**Found by** a model tester of the clients, with plain JSON and no fault.

**How it showed.** The host wrote ids such as `kim:0003`, so that they sort as texts, and its reducer kept the greatest as a key's last writer. The healthy room got `misapplied`, `compare` said `differs`, and `rebuild` printed other ids.

**Cause.** A record has the id's number, and a replay was given that printed anew, as `kim:3`.

**Fix.** The parser of lines notes the width as a mark of the record's build, as it does for floats. A reducer command is given the id as it was written, and the build without that mark. To refuse such ids would have lost records that v0.6 takes. A line that v0.6 saved still counts as the same when it is given again.

**Its regressions.** Model testers of that fix found three. `--check-fix` left the width out of one replay, and so refused a right fix: `TestAFixIsCheckedWithPaddedIDs` failed for that. A reducer in Go was given the mark as a part of its build; it now gets the width as `IDDigits`. The third [is open](padded-id-of-an-old-record-is-replayed-plain.md): a record of v0.6 has no mark. The fix stays, since that ends with the retention, and the old bug never did.

**Tests.** `TestAReducerCommandIsGivenAnIDAsItWasPadded` in `internal/cli` failed without the fix. The two after it guard lines that are given again, and a Go reducer's build.

**Cost.** About 17 bytes a record before compression, only where ids are padded. It is a new mark in a free text, so no format's layout changes.
