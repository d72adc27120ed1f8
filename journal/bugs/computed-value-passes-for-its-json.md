# A value whose JSON is computed got a sound replica blamed

**Found by** a model tester of the packages, in two finds.

**How it showed.** A poll had a field that `toJSON` or a getter works out, or was a MobX observable, or held a subclass of `Array` whose `push` sorts. The reducer only counted a vote. A healthy room got `misapplied`, `compare` said `differs`, and `rebuild` printed the stale field.

**Cause.** A replay was doubted only if it looked for a member that the JSON lacks. These values differ in the members that it has. All but the first weren't even marked, since plainness went by the prototype alone.

**Fix.** `isComputed` in the Node package is true of a proxy, a subclass of `Array`, an object with a getter or an unlisted field of its own, and an instance whose `toJSON` gives an object or a list other than its own fields. An event that reads one is marked `(with conversions)`, which already made a replay a guess. The log also notes such values' shapes, so that a replay which fetches one is a guess too.

**Weighed.** To doubt only if the value changed misses `{...poll}`, which copies the fields and not the JSON.

**Cost.** Such an event can confirm its record, and convicts nobody. That includes any MobX or Vue value, and a `toJSON` that only leaves a field out. Encoding a value of 600 small objects took 256 µs, where it took 227, in one run on busy cores.

**Test.** `integrations/node/test/polls.test.ts` failed without the fix. Both scripts pass.
