# `members.*.seen` still paged for each member whose name has a dot

**Found by** a model tester of the steps for mending a room.

**Cause.** A key was one part of a path, or was cut at every dot. `members.kim@example.com` is two parts.

**Fix.** A star may also stand for all that is left of a key.

**Test.** `TestExplain`, "a key with such an id".

**Cost.** The path then also covers a field `seen` inside a key such as `members.kim.profile`. Nothing in a key's name tells the two apart.
