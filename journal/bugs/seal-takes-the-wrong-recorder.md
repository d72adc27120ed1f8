# `seal` could end the runs of the wrong recorder

**Found by** a model tester of the operator's tools, by reading. It has no script.

**How it showed.** With an old dead run in a log, `seal --silent-for` would also seal the log's present recorder if that was away for a few seconds. After two deaths, `seal --server` would seal the other logs of the earlier server.

**Cause.** A seal ended every run of the log that didn't answer, whoever had been asked for. `--server` took the log's oldest open run.

**Fix.** Both end only the runs of the recorders that they name. `--server` takes the latest that doesn't answer.

**Test.** `TestASealForOneRecorderSparesTheOthers` in `internal/capture/node`. It tests the client's calls, which are new, so it can't be run on the old code.

**Cost.** None.
