# The module admitted Go releases with faults in their TLS server

**Found by:** a model that read the code against public reports of vulnerabilities

**How it showed:** It was read, not run: `go 1.26.0` admits compilers whose TLS server can be tied up with no credential.

**Cause:** The least version was never raised.

**Fix:** The modules ask for Go 1.26.8.

**Test:** None: the `go` command enforces it. No scanner of vulnerabilities was run.

**Cost:** Building needs Go 1.26.8 or later.

**What failed on the way:** Nothing.
