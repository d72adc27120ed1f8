# A range that is only suspected was worded as lacking

**Found by** a model tester of the recorders.

**How it showed.** Beside a silent recorder of other rooms, a refusal began "replica a lacks positions from 5 on". That sent its reader to a healthy server.

**Cause.** The text was the same for records that are known to be missing, and for a place at which a silent recorder might hold a run.

**Fix.** A refusal that only a roll call causes says "may lack". The JSON is unchanged.

**Test.** `TestARefusalForAStrangersSilenceSaysOnlyThatRecordsMayBeMissing`.
