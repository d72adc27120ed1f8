# A merge passes for a healing while another split lasts

Status: fixed

**Found by** a model that reviewed the judge of real states, once that checked `healed` after a merge. It showed in about 1 merged room of 150.

**How it showed.** A replica went wrong on a key, and later merged a snapshot: a `restore` with no `from`, whose cut grows. The split was called healed though the key stayed wrong. A skip could be both the healed culprit and `lasting`.

**Cause.** The merge begins a blind lineage, and only the state hashes show that an idle key of it still differs. The judge doesn't compare those while another split lasts, and a key that is used again may be put down to that other split.

**Fix.** [The rule for a late log's restart](restart-of-a-late-log-passes-for-a-healing.md) now covers a restore in the same log whose cut holds more, and splits with no wrong side. While another split lasts there, a damaged key heals only if a record shows it equal.

**Test.** `TestPinnedMerges` in `internal/lab/truth`: `first_event` 40016, `two_faults_ancestral` 1 and 40036, `two_faults_concurrent` 40000 and 40003, and `many_faults` 41001 and 41037. Each fails without the fix.

**Cost.** A resync that gives only a hash, no `from`, and a state that no log held leaves the same records. While another split lasts, its own is reported as not healed until a record gives the key.

**What failed on the way.** Looking only at idle keys left 4 rooms of 2,080.
