# A busy Node server got `agree` over a split that was 11 s old

**Found by** a model tester of hosts.

**Cause.** `record` took an empty pipe to mean that the host held nothing.

**Fix.** It vouches only once the host has answered a question, behind all its lines. A thread writes the backlog.

**Test.** "a room doesn't agree while its server's turn holds lines back", in integrations/node/test. It fails at eaa506e6.

**Cost.** A thread, once there has been a backlog. A stalled server is `unflushed`.
