#!/usr/bin/env bash
# Runs each way on a btrfs of its own in a file: sound, full, and frozen for 2 s. It needs root.
set -euo pipefail
work=$(mktemp -d)
disk=$work/disk
trap 'fsfreeze --unfreeze "$disk" 2>/dev/null || true; umount "$disk" 2>/dev/null || true; rm -r "$work"' EXIT
go build -o "$work/spool-disk" "$(realpath "$(dirname "$0")")"
mkdir "$disk"

declare -A harm=(
	[sound]=true
	[full]="btrfs subvolume snapshot $disk $disk/snapshot; for size in 1M 4K 4K; do dd if=/dev/zero of=$disk/filler bs=\$size oflag=append conv=notrunc; sync -f $disk; done"
	[frozen]="(sleep 2; fsfreeze --unfreeze $disk) & fsfreeze --freeze $disk"
)
for way in mapped caught caught-handed-off written-handed-off shared; do
	for state in sound full frozen; do
		truncate --size 128M "$work/image"
		mkfs.btrfs --force "$work/image" >/dev/null
		mount -o loop "$work/image" "$disk"
		echo "$way, $state: $("$work/spool-disk" "$way" "$disk" "${harm[$state]}" 2>&1 | grep -m1 -E 'usual|SIG')"
		umount "$disk"
	done
done
