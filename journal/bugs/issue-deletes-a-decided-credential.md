# `admin issue` deleted the file of a credential that it had listed

Status: fixed

**Found by** a model, by reading.

**How it showed.** The nodes accepted the map and then went out of reach. The command failed and deleted the new file, and `admin credentials` listed it from then on.

**Cause.** Any error of the change was taken to mean that it had not happened.

**Fix.** The file stays if the newest map lists it, as a new node's folder does, and the command says that the change has yet to spread. An undecided change still deletes it. If a later one completes that, the list has a credential whose key is gone, which `admin revoke` removes.

**Test.** `TestACredentialThatIsDecidedKeepsItsFile` in `internal/cluster/launch`.

**Cost.** None.
