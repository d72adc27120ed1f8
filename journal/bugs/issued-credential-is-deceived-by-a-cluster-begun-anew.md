# A cluster that began anew deceived a client whose credential it had issued

**Found by** the model that looked for what could part [the two pasts of a first start](cluster-that-begins-anew-deceives-a-new-client.md).

**How it showed.** On the first day all nodes lost their disks and machines. A reader that had never called, with a file from `admin issue`, was told that a saved room didn't exist.

**Cause.** Its file has a map that the nodes had voted for. The empty nodes took that map, and drew no conclusion from it.

**Fix.** A map lists when each credential was issued. One from after `init`, and from over ten minutes before the founding, shows that the cluster had begun earlier. The node then notes a loss, as for a client that remembers an earlier founding. Nothing is stored or sent anew.

**Test.** `TestACredentialThatTheClusterIssuedShowsThatItHasBegunAnew` in `internal/capture/node` fails without it.

**Cost, and what is left.** It compares the admin's clock with the nodes'. If that is over ten minutes behind all of theirs, a credential that is issued just after the first start can raise a false alarm, which `admin confirm --nothing-lost` ends. A credential from the first minute after `init`, or from the last ten before the new start, shows nothing.
