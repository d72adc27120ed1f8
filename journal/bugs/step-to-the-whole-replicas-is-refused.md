# A refusal suggested "only the replicas that are whole", which was refused too

**Found by:** a model tester of quiet rooms

**How it showed:** Beside a killed server, 52 of 200 generated rooms offered a question that was refused.

**Cause:** The step was held against the silence only where a log had no writer, and was offered also if its judging ended in a doubt.

**Fix:** It is always held against the silence, and a doubt drops it.

**Test:** `TestNoReplicasAreOfferedOfWhichOneStandsStillBesideASilence` in `internal/debug/verdict`.

**Cost:** A read of the offered replicas' last cuts. Where no split is known and no silence could refuse, the step is still offered with no pass, so it may end as `earlier` or `undecided`.
