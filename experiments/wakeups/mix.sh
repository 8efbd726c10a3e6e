#!/usr/bin/env bash
# mix.sh NAME SCENARIO BUILD...: plays one network whose nodes take the builds in turn, and counts what each does after the handoff.
set -u
name=$1 scenario=$2; shift 2
out=$PWD/out/$name data=$PWD/data-$name
mkdir -p "$out/bin"
cp "${LAB:-$1/larchmont-lab}" "$out/bin"
cat >"$out/bin/larchmont" <<SHIM
#!/usr/bin/env bash
builds=($*) node=0
[[ \${3:-} =~ node([0-9]+)\$ ]] && node=\${BASH_REMATCH[1]}
exec "\${builds[node % $#]}/larchmont" "\$@"
SHIM
chmod +x "$out/bin/larchmont"
read -ra flags <<<"${LAB_FLAGS---tcp cubic}"
"$out/bin/larchmont-lab" rehearse "$scenario" "${flags[@]}" --out "$out/run" --data "$data" >"$out/log" 2>&1 &
lab=$!
until grep -q "${FROM:-terminal+}" "$out/log" || ! kill -0 $lab; do sleep 1; done
sleep "${SETTLE_S:-20}"
"$(dirname "$0")/count.py" "$data" "${COUNT_S:-25}" >"$out/counts"
cores=$(taskset -pc $$ | sed 's/.*: //')
pgrep -af -- "--home $data/" >"$out/pids"
perf record -q -C "$cores" -g -F 499 -o "$out/perf.data" sleep 8 >/dev/null 2>&1
perf record -q -C "$cores" -e raw_syscalls:sys_enter -o "$out/calls.data" sleep 3 >/dev/null 2>&1
wait
rm -rf "$data" "${out:?}/bin"
