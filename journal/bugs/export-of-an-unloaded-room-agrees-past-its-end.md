# An export of closed logs agreed about a time after the export

Status: fixed

**Found by** a model tester that checked clients' histories.

**How it showed.** The room was loaded again and split. The file agreed about that time.

**Cause.** A closed log vouched for every time, before the file's moment was looked at.

**Fix.** In a file, a closed or sealed log vouches only through the file's moment, like an open one.

**Test.** `TestAnExportOfClosedLogsRefusesATimeAfterIt` in `internal/cli`. The find's script passes.

**Cost.** An `--until` in the future now refuses on every export.

**What failed on the way.** Nothing.
