# `--check-fix` turned down a reducer that rightly rejects

**Found by.** The model that fixed [late rejections](late-rejection-blames-the-reducer.md).

**How it showed.** One replica had applied an event that its peer rejected. The report expected its key to be absent, and the reducer that had named it was "no fix".

**Cause.** A rejection had no outcome, also with `"threw":true`, which says that a replica goes on unchanged.

**Fix.** Such a rejection leaves the values as they were, and is a fix if those are the expected ones.

**Test.** "an event that should have been rejected is expected to leave its key, ...", which failed without the fix.

**Cost.** None.
