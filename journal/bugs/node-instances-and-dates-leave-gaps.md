# Class instances and dates made every event a gap

**Found by** a model tester of the Node package's fixes. Programs that worked at eaa506e6 got no verdict.

**Cause.** The strict encoder took only plain objects.

**Fix.** It takes an object with a `toJSON`, and an instance with no private fields.

**Test.** "an instance that shows all its fields, and a date, are recorded as their JSON".

**Cost.** A replay gets the JSON. A reducer that treats that otherwise than the instance can side with the wrong replica, as at eaa506e6. Running it twice to find out would repeat its side effects.
