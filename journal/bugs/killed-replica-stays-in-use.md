# A killed replica stayed in use, so its split never healed

**Found by** `splitpoint bench fleet`, once in 5,186 answers.

**How it showed.** A replica with a pod's name went wrong, and its server was killed. Its peers dropped it from their `members`, and the restarted server sent the spool. With all live replicas alike for 23 s, `bisect` said `healed: false`, and listed the dead one as behind.

**Cause.** A log that is open and vouched for counted as in use, whatever the lists said. The recorder that has sent a spool vouches for its logs, but runs none of their replicas.

**Fix.** The lists decide for such a log, as they do once that recorder has closed it. With no lists it stays in use.

**Test.** `TestAKilledReplicaIsInUseOnlyWhileItsPeersListIt` in `internal/capture/node`.
