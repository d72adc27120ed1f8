# `Recorder.Stop` left a log closed in which its host had missed every event

Status: fixed

**Found by** a model that read the recorder's code.

**How it showed.** A server opened a closed log, appended nothing, and called `Stop` to say that it had missed events. The log read as closed, so a verdict took it for whole.

**Cause.** `Stop` closed a run that had added nothing. That is right only for `record`, whose input may merely repeat what is saved.

**Fix.** For a host, `Recorder.Stop` is `Log.Stop` on each open log.

**Test.** `TestAHostThatHasMissedAllItsEventsLeavesItsLogUnclosed` in `internal/capture/node`.

**Cost.** `Stop` has to tell the nodes of every open log, and waits for that until its context ends.
