# Sweepers and `serve` quoted the reducer's command

**Found by.** The test that plants secrets, and a model tester of access by reading.

**How it showed.** A password in `--reducer-cmd` was in their logs, in the list's failing rooms and in reports.

**Cause.** The command was the reducer's name, and part of each of its errors.

**Fix.** Services call it by four digits of a digest, and pages leave it to `SPLITPOINT_REDUCER`, as posts do. Marks are still signed by the whole command.

**Test.** `TestAPlantedSecretIsInNoMaskedAnswerPostOrLog`

**Cost.** A kept case doesn't say which command made it.
