# What a case holds

A case must prove its culprit again in at most 5 MB, whatever the room, and say whether a mended reducer works.

## Records, not a transcript

The first plan was to record every answer that the source gave during the proof, and play those back. It wasn't built: reads ahead differ from run to run, and a mended reducer may need other records. A case is an ordinary export of the records around each position that matters, so `cat`, `show` and `--html` read it, and damage is refused by the export's own checks.

An export starts each range at a stored checkpoint, at least 1,024 records apart, and records can be 1 MB. So the case gives the writer a computed checkpoint at the exact position. It tries 256, 32, 4 and then 0 neighbours until the file fits, and drops the report's payloads and values, which the records give again. A reducer that can't be split by key also needs its last snapshot. Only that, or the culprit's own records, can take a case past the limit.

The file is renamed into place only after the culprit has been proved from it. That check, the page and `show` were run once on the reports of 1,520 rooms from the oracle's scenarios, and none of the three failed.

| `bench room`, with a healed culprit and a lasting one | 10,000 events | 1M | 10M |
| --- | --- | --- | --- |
| The case | 61 kB | 405 kB | 456 kB |
| `bisect`, swept | 0.12 s | 0.16 s | 0.25 s |
| `bisect --case` | 0.16 s | 0.29 s | 0.35 s |
| `bisect --local CASE` | 0.02 s | 0.02 s | 0.01 s |

Each is one run, on a shared machine at a load of about 35.

## "Does the fix work" is not the verdict

The obvious rule is that the fix works when the proof no longer stands. It is wrong both ways.

- For `misapplied`, the right reducer is what proves the split, and the proof fails under the buggy one. So the fix works if the reducer gives the expected values, whose hash the case keeps, and a reducer that reproduces the faulty replica is refused, not answered with `agree`.
- For `order`, a reducer that does nothing commutes. Nor can a mended merge be made to reproduce the records, since it may rightly change them. So it must accept both events, and at least one must change the state.

A plain `bisect` on a case keeps the verdict's exit codes, and `--check-fix` has its own.
