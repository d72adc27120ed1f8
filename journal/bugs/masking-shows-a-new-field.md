# Masking would have shown any new field

**Found by.** A model that reviewed the fixes of leaks.

**How it showed.** It had not yet: a field that held content in any form but JSON would have.

**Cause.** Masking went by a value's type, and each page asked for it.

**Fix.** Each answer is copied in one place, by a list of the fields that may be shown. Sentences such as `detail` are listed whole, so only the search for a secret guards those.

**Test.** `TestANewFieldIsHiddenUntilItIsAllowed`, `TestEachFieldOfAnAnswerIsShownOrHiddenOnPurpose`, `TestAPlantedSecretIsInNoMaskedAnswerPostOrLog`

**Cost.** A masked answer is copied.
