#!/usr/bin/env bash
# Builds agedindex within a checkout, whose internal packages it needs, and prints the program's path.
#   $(run.sh ../..) -dir /tmp/aged -design runs
#   $(run.sh CHECKOUT_OF_70e3f0b2 rows) -dir /tmp/aged
set -euo pipefail
tree=$(realpath "$1") program=$(mktemp)
inside=$(mktemp -d "$tree/agedindex.XXXX")
trap 'rm -r "$inside"' EXIT
cp "$(dirname "$0")"/*.go "$inside"
go build -C "$inside" -tags "${2:-}" -o "$program" .
echo "$program"
