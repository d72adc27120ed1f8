# A power cut wiped an accepted run, and its room agreed

**Found by.** A model that audited the documented limits.

**How it showed.** A server that was cut off loaded a closed room, split it, and lost power 0.3 s later. Once it was back, `bisect` agreed.

**Cause.** The next recorder answered for the old spool as if it were whole.

**Fix.** A spool that has lost its memory, and that its owner never closed, doesn't excuse its recorder. A spool's name is synced as it is made. The mark of a host that died with more now also outlasts a spool that was still unsent. Having `Log` wait for an fsync was rejected: it stalls the host, and fails on a frozen disk.

**Test.** `TestASpoolThatAPowerCutMayHaveShortenedDoesNotAnswerForItsRecorder` and `TestASpoolWhoseHostDiedWithMoreDoesNotAnswerForItOnceItIsSent`. Both fail without the fix.

**Cost.** After a power cut, or a kill with a new IPC namespace, closed rooms get no `agree` until that recorder is sealed, as after a server's loss.
