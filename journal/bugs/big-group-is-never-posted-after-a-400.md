# A large post was retried whole after a 400

**Found by** a model tester of questions and alerts (A14).

**How it showed.** 150 splits of one cause were never posted.

**Cause.** Only 413 halved a post.

**Fix.** Any 4xx does, but for 401, 404, 405 and 429.

**Test.** `TestARefusalThatMayBeForItsSizeHalvesAPost`

**Cost.** A receiver that refuses for another reason gets that group in small posts once it is mended.
