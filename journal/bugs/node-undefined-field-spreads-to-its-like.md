# A replay gave one object's `undefined` field to all objects like it

**Found by** a model tester of the packages.

**How it showed.** A reducer compared the stored `{title}` with a form's `{title, due: undefined}` by their keys. `bisect` blamed the sound replica, and `rebuild` printed a wrong state.

**Cause.** The form names such an object only by its other fields. The doubt tried all with the field and none, which both gave "equal".

**Fix.** It also tries enough mixtures that each of any two objects is once alone in having the field.

**Test.** "a reducer that goes by which of two like objects has an undefined field ...", in `integrations/node/test/lanes.test.ts`.

**Cost.** Two more runs for each doubling of such objects. The tester's healthy room is refused by `compare` and `rebuild`, since the record doesn't say which mixture is true.
