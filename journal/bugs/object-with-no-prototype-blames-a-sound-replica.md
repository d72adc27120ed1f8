# An object with no prototype got a sound replica blamed

**Found by** a model tester of the clients and connectors.

**How it showed.** A reducer counted tags in an `Object.create(null)`, and one tag was `constructor`.

**Cause.** It passed for a plain object, and its replay inherited that name.

**Fix.** It is marked as a class's instance is, so a look at a name that it lacks casts doubt on the replay.

**Test.** "a field that is undefined, and an object that inherits nothing, blame nobody", which failed without the fix.

**Cost.** Such a look convicts nobody. Under `ImmutableLog`, no event that meets such an object does.
