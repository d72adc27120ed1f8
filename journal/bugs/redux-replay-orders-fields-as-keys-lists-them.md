# A Redux replay had the state's upper fields in the order of `keys`

**Found by** a model tester of the packages.

**How it showed.** A reducer moved a card to the next of `Object.keys(state.lanes)`, and `keys` named the lanes in another order. `bisect` blamed the sound replica, and `rebuild` printed a wrong state.

**Cause.** The objects that lead to the parts are in no key, so no form had their order, and no variation tried another.

**Fix.** The form gives those fields' places, unless they are the usual ones. And they are reordered with a collection's members, so an outcome that goes by them can only confirm its record, also one of v0.6.

**Test.** "a reducer that goes by the order of the fields that lead to parts ...", in `integrations/node/test/lanes.test.ts`.

**Cost.** Two bytes of the build for each such field. Every replay now has the reversed run, which most had.
