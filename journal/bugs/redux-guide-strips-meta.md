# The Redux guide's server stripped every action's `meta`

**Found by** a model's review of outside assumptions.

**How it showed.** Reducers of `createAsyncThunk` threw, since they read `meta.arg`.

**Cause.** The example took all of `meta` off, to get at `meta.event`.

**Fix.** It takes off only `event`. An action with no other `meta` has the payload that it had before, so old and new servers can share a room.

**Test.** "the guide's server leaves an action its own meta, whether or not it is shared", which failed without the fix.

**Cost.** None.
