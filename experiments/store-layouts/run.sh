#!/bin/bash
# Runs the whole comparison (about 13 minutes, 11 GB of disk) and prints one line per run.
# usage: run.sh SCRATCH_DIR > results.txt
set -euo pipefail
cd "$(dirname "$0")"
cargo build --quiet --release
bin=${CARGO_TARGET_DIR:-target}/release/store-layouts
work=$(mktemp -d -p "${1:?a scratch directory on the disk to measure}")

# A file of scattered blocks is slow to delete, so delete several at once.
remove() { find "$1" -type f -print0 | xargs -0 -r -P16 -n1 rm && rm -r "$1"; }
trap 'remove "$work"' EXIT

# measure LABEL LAYOUT GIB COMMAND...: the command, then a restart that reads everything back.
measure() {
    local label=$1 layout=$2 gib=$3 dir=$work/${2%-scaled}
    shift 3
    echo -n "$label $layout "
    "$bin" "$layout" "$dir" "$gib" "$@"
    "$bin" "$layout" "$dir" "$gib" check
    echo "load=$(cut -d' ' -f1 /proc/loadavg)"
}

# An allocated image does best as one file, a sparse one as many.
export SHARDS=1 GENTLE_DEPTH=4
for layout in mapped journal intent; do measure "filled sequential" $layout 3 fill; done
for _ in 1 2 3; do
    for traffic in uniform zipf; do
        for layout in mapped journal intent intent-scaled; do
            measure "filled $traffic" $layout 3 write $traffic
        done
    done
done
for layout in mapped journal intent; do remove "$work/$layout"; done

for _ in 1 2 3; do
    "$bin" mapped "$work/mapped" 1024 pretend-full
    echo "metadata-of-1TiB none mapped $("$bin" mapped "$work/mapped" 1024 open)"
    remove "$work/mapped"
done

export SHARDS=16 GENTLE_DEPTH=1
for _ in 1 2 3; do
    for traffic in uniform zipf; do
        for layout in mapped journal intent; do
            measure "fresh $traffic" $layout 4096 write $traffic
            remove "$work/$layout"
        done
    done
done

# The mapped store again, away from the deletion of a sparse image, and in space already written.
for _ in 1 2 3; do
    for slots in 0 557056; do
        sleep 3
        WRITTEN_SLOTS=$slots measure "fresh-written-$slots uniform" mapped 4096 write uniform
        remove "$work/mapped"
    done
done
