#!/usr/bin/env bash
# Builds dist/splitpoint-VERSION-OS-ARCH.tar.gz and its checksum. GOOS and GOARCH pick another platform.
set -euo pipefail
cd "$(dirname "$0")/.."
name=splitpoint-$(git describe --tags --match 'v*' --always --dirty)-$(go env GOOS)-$(go env GOARCH)
mkdir -p "dist/$name"
CGO_ENABLED=0 go build -trimpath -buildvcs=true -o "dist/$name/" ./cmd/splitpoint
git archive HEAD README.md CHANGELOG.md LICENSE docs journal deploy | tar -x -C "dist/$name"
cd dist
tar -czf "$name.tar.gz" --owner=0 --group=0 "$name"
sha256sum "$name.tar.gz" > "$name.tar.gz.sha256"
rm -r "$name"
echo "dist/$name.tar.gz"
