# An event that threw on a replica ended every query

**Found by** a model tester who followed the manual.

**How it showed.** A Node server caught what its reducer threw. The replay threw too, and `bisect` exited 2 for as long as that record was kept.

**Cause.** `serveReducer` died of the error, and the protocol had no answer for it.

**Fix.** It answers with what the event left, and `"threw":true`. That counts only if it reproduces the record, and is otherwise unknown. In the reducer's trial it is a failure, so a reducer that throws on most events is refused as `reducer`.

**Test.** `TestAReplayThatThrowsBlamesNoReplica` fails without the change. The Node package has a test of the answer. The tester's script passes.

**Cost and what is left.** The error's text is no longer printed. A reducer in Go still ends the query by a panic or an error, unless it sets `Event.Threw`.
