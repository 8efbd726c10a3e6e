#!/bin/bash
# Usage: beside.sh OLD NEW DIR
# Makes DIR a folder of programs in which the even nodes run OLD's larchmont, and the odd ones NEW's. In one network
# both then meet the same blocks and the same busy machine. Give it to play.sh as BIN, or after --release if OLD is one.
old=$(realpath "$1") new=$(realpath "$2")
mkdir -p "$3" && cp "$old/larchmont-lab" "$3/" || exit 2
cat >"$3/larchmont" <<PROGRAM
#!/bin/bash
case "\$* " in
*/node[13579]" "*) exec "$new/larchmont" "\$@" ;;
*) exec "$old/larchmont" "\$@" ;;
esac
PROGRAM
chmod +x "$3/larchmont"
