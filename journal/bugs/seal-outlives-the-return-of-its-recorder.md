# A seal outlives the return of its recorder

**Found by** a model tester of the operator's tools.

**How it showed.** A quiet log stayed sealed after its recorder was back, so a healthy room was refused as `gap`.

**Cause.** Only a record past its end undid a seal.

**Fix.** A seal has a turn, in a field of its mark that was zero. A home that hears a vouch later than the seal raises it to an odd one, which lifts it, and the next seal raises it again.

**Test.** `TestAVouchLiftsASealAndASilenceBringsItBack`. It failed without the fix, and the tester's script passes.

**Cost.** eaa506e6 reads a lifted seal as standing, and its nodes deny an operator the second seal.
