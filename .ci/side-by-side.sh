# For bash scripts that run commands side by side. Each command's output is printed whole when it
# ends, and those still running are ended with the script.
# shellcheck shell=bash

logs=$(mktemp -d)
declare -A started=()
failed=()
trap 'for job in $(jobs -p); do kill -- "-$job" 2> /dev/null || true; done; rm -rf "$logs"' EXIT

# Usage: start NICENESS COMMAND...    It may be a function, and `set -e` holds within it.
start() {
  # Job control gives it a process group of its own.
  set -m
  (
    set +m
    exec < /dev/null > "$logs/$BASHPID" 2>&1
    renice "$(($(nice) + $1))" "$BASHPID" > /dev/null
    SECONDS=0
    name=${*:2}
    trap 'echo "=== $name: exit code $? after $SECONDS s"; times' EXIT
    "${@:2}"
  ) &
  set +m
  started[$!]=${*:2}
}

finish() {
  wait "$1" || failed+=("${started[$1]}")
  cat "$logs/$1"
  unset "started[$1]"
}

await_all() {
  while ((${#started[@]})); do
    sleep 1
    for job in "${!started[@]}"; do
      kill -0 "$job" 2> /dev/null || finish "$job"
    done
  done
}

fail_if_any_did() {
  ((${#failed[@]} == 0)) || { printf 'Failed: %s\n' "${failed[@]}" >&2 && exit 1; }
}
