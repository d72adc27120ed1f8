# A Go reducer that compares bytes met another escape

**Found by** a model tester of the clients (P9).

**How it showed.** A register broke ties with `bytes.Compare`. `json.Marshal` had written `"R\u0026D"`, the replay got `"R&D"`, and a sound replica was blamed.

**Cause.** A replay gets canonical JSON, and the replica had its own spelling.

**Fix.** A replay that would convict is made again with Go's default escapes, and is unknown if that changes its outcome.

`Track` could have handed the replica canonical JSON instead. But servers of two releases would then break such ties differently through a deploy, which makes a real split. Recording each spelling would nearly double a Go host's records, since a struct's fields are seldom in order.

**Cost.** One more replay of a failed record that has `&`, `<` or `>`. A reducer that goes by other escapes, white space or the order of a struct's fields isn't covered, and the manual says so.

**Test.** `TestAReducerThatComparesBytesConvictsNobodyOnAnEscape` in `internal/cli`.
