# One range for every reader

`bisect`, `cat`, `state`, `export` and the test for `--since` each worked out a range by themselves, and each took "I noted nothing missing" for "it is whole". About 30 bugs came of that. Package `scope` now does it once.

**Proof, not absence.** A part of a log starts out open. Only a record, a close or a vouch ends it, and whatever is missing before that is in the range.

**A record lies where its cut does.** For a bound that is another replica's position, that places restores, checks and repeats alike, and `--until P` and `--since` just after P then share no gap. A split precedes `--since` only if every record that shows it does.

**An export's end is easy.** It keeps what the verdict's own range needs, and one more record of each log. In 1,500 generated rooms no such file gave another answer than its source.

**Its start is not.** A log that begins partway is blind. Beginning all logs at one cut still left 15 of 600 rooms with another answer: a drift's earlier use was gone, or an older difference healed and passed for none. No rule on positions can know that, so the export surveys the range in its source and in a view that begins where the file would, and moves the starts back until the two are equal. So a file may now hold far more than its range.

**Times.** See [the clock that steps back](bugs/clock-step-hides-split-from-until.md).

`go test ./internal/cli -bounded-rooms 1500` runs the property tests on more rooms.
