# A class with a private method made its values gaps

**Found by** a model tester of hosts. A healthy room was refused as `gap`.

**Cause.** A regression: any `.#` in the source of a class counted as a private field.

**Fix.** Only a private name that is declared as a field of instances counts.

**Test.** "an instance that shows all its fields, and a date, are recorded as their JSON" fails without the fix.

**Cost and what is left.** The source is matched and not parsed, so a comment that names a private method can still cause a gap.
