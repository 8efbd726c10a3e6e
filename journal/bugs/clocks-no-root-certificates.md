# The image and the package brought no root certificates

**Who found it.** A model that tried the node against the programs that it relies on.

**How it showed.** With no roots, every call to a time server by its name failed with `unknown authority`. So would HTTPS nodes and webhooks.

**Cause.** Debian's slim image lacks `ca-certificates`, and the package did not depend on it.

**Fix.** The image installs it, and the package depends on it.

**Test.** `.ci/try-release` reads the built package's dependencies, and the Dockerfile. The image has still never been built.
