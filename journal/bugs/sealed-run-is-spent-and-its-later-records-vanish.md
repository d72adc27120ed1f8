# A sealed run was spent, and its later records vanished

**Found by** a model tester that followed up the others' leads.

**How it showed.** A paused recorder was sealed, came back, and wrote to its run after the retention. The records were acknowledged and hidden, and `bisect` agreed.

**Cause.** A seal is only an operator's word, but it let the run be forgotten.

**Fix.** That of [the live run that was spent](live-run-is-declared-spent-and-its-records-vanish.md): a seal doesn't end a run for that purpose. A query also waits for the vouch of a sealed run's recorder, if that lives.

**Test.** `TestAWriterThatReturnsAfterTheRetentionIsRead` in `internal/capture/node`, case "its run was sealed".

**Cost.** A sealed run's claim stays for good.
