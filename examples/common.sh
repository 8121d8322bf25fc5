# Sourced by the examples.
set -euo pipefail

step() { printf '\n== %s\n' "$*"; }

# expect TEXT COMMAND...: the command's output must hold the text.
expect() {
  local output
  output=$("${@:2}" 2>&1) || true
  if ! grep -m 1 -E "$1" <<<"$output"; then
    printf 'Expected %s, but got:\n%s\n' "$1" "$output" >&2
    exit 1
  fi
}
