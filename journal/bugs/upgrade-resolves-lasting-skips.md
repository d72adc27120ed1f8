# An upgrade resolves the alerts of lasting skips

**Found by.** A model tester of the alerts.

**How it showed.** After the upgrade from eaa506e6, 200 alerts of lasting skips resolved, and fired again 30 s later.

**Cause.** The marks' new version has each room swept again, and each skip gets its grace anew. A visit that listed nothing for that reason counted as proof that the room no longer differed.

**Fix.** A visit that has put off any of its listing, for a grace, a silent recorder or its cost, ends no alert unless it withdraws a split.

**Test.** `TestAnAlertOutlastsAListingThatIsPutOff`, seen to fail without the fix.

**Cost.** The alert of a split that has left the list waits for a visit with nothing put off. `splits` still lacks such a skip during its new grace.
