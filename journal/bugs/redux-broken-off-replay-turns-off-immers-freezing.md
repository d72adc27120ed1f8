# A stopped run turns off Immer's freezing in the host (open in part)

**Found by** a model tester of the changes to the packages, on the real programs. It is a regression of [listing what a reducer reads](../listing-what-a-reducer-reads.md).

**How it showed.** After one event of 0.6 s beside a `null` member, `produce` froze no result anywhere in the process.

**Cause.** The run without null members is stopped by `vm`'s timeout, which runs no `finally`. Immer never leaves its scope, and takes later calls for nested ones.

**Fixed: slow events.** [The bound now follows the event's own time](redux-slow-events-leave-gaps-in-every-room-for-good.md). "slow events beside a null member leave no gap, and leave Immer as it was" failed without that.

**Open.** A run is still stopped if the reducer never ends without its null members, or if the process is paused for over a second during that run. "a reducer that never ends without its null members leaves Immer as it was" is expected to fail.

**Not built.** An error thrown from a watched collection would run `finally`, but a loop over Immer's copy never meets it. A record that says which members were `null` would need no such run.
