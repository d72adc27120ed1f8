#!/usr/bin/env bash
# Builds a release in dist/, and prints its files, each of which has a checksum beside it:
#
#   splitpoint-VERSION-OS-ARCH.tar.gz   for Linux and macOS, on amd64 and arm64
#   splitpoint-VERSION-image.tar        an OCI archive of the Linux programs
#
# With GOOS or GOARCH set it builds for that platform alone.
set -euo pipefail
cd "$(dirname "$0")/.."

version=$(git describe --tags --match 'v*' --always --dirty)
platforms=(linux-amd64 linux-arm64 darwin-amd64 darwin-arm64)
if [ -n "${GOOS:-}${GOARCH:-}" ]; then
	platforms=("$(go env GOOS)-$(go env GOARCH)")
	unset GOOS GOARCH # the image's builder runs on this machine
fi

mkdir -p dist
work=$(mktemp -d)
trap 'rm -rf "$work"' EXIT

finish() {
	(cd dist && sha256sum "$1" > "$1.sha256")
	echo "dist/$1"
}

linux_programs=()
for platform in "${platforms[@]}"; do
	os=${platform%-*} arch=${platform#*-} name=splitpoint-$version-$platform
	CGO_ENABLED=0 GOOS=$os GOARCH=$arch go build -trimpath -buildvcs=true -o "$work/$name/" ./cmd/splitpoint
	git archive HEAD README.md CHANGELOG.md LICENSE docs journal deploy | tar -x -C "$work/$name"
	tar -czf "dist/$name.tar.gz" --owner=0 --group=0 -C "$work" "$name"
	finish "$name.tar.gz"
	if [ "$os" = linux ]; then
		linux_programs+=("$work/$name/splitpoint")
	fi
done

if [ ${#linux_programs[@]} -gt 0 ]; then
	go -C tools/image run . -out "$work/image" -version "$version" -license "$PWD/LICENSE" "${linux_programs[@]}"
	tar -cf "dist/splitpoint-$version-image.tar" --owner=0 --group=0 -C "$work/image" oci-layout index.json blobs
	finish "splitpoint-$version-image.tar"
fi
