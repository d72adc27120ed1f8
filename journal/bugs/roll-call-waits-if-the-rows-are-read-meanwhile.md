# A roll call waited for a silent node if the rows were read meanwhile

**Found by** `TestASilentNodeCostsAFleetThatRequiresARegistryNoWait`, in 8 of 65 runs on busy cores.

**How it showed.** A roll call took 534 ms, where the credentials require a registry and it should take under 100.

**Cause.** A node that read the registry during the call listed it as present, with no scope. The reader then knew of no registry that covers the room, and gave the last node its half second.

**Fix.** The reply names those scopes, as a muster's does.

**Test.** The same, which then passed 42 runs of 42 under that load.

**Cost.** None.

The rule that this mended was [undone](../requiring-a-registry.md#why-it-was-undone), and the fix and its test with it.
