# A masked report showed the values of a hash's other place

**Found by** a model tester of access and privacy (A1).

**How it showed.** With `--mask-values`, the JSON answer to two hashes had whole payloads and values under `alert.others`.

**Cause.** Only the report was masked, and five culprits that were listed by name. The alert lies beside the report.

**Fix.** The whole answer is masked, and culprits are found by their type, wherever they lie.

**Test.** `TestMaskingCoversTheOtherPlacesOfAHash`, which failed without the fix.

**Cost.** None.

**Not done.** Masking still goes by the types that hold content. A new field of plain text would show until someone hid it.
