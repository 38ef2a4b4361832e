# What the scripts in this folder share. They run from the repository's root.
# shellcheck shell=bash disable=SC2034

profile=${PROFILE:-release}
options=(--locked --quiet --package lanternwire-source --profile "$profile")
built=${CARGO_TARGET_DIR:-target}
version=$(sed -n 's/^version = "\(.*\)"/\1/p' Cargo.toml)

stage=$(mktemp -d)
trap 'rm -rf "$stage"' EXIT

# Usage: library cdylib|staticlib [TARGET]    Builds it, and prints its path.
library() {
  local ending=so
  [[ $1 == staticlib ]] && ending=a
  [[ $# == 1 && $OSTYPE == darwin* ]] && ending=dylib
  cargo rustc "${options[@]}" --features bindings --lib --crate-type "$1" ${2:+--target "$2"} || return
  echo "$built/${2:+$2/}${profile/dev/debug}/liblanternwire_source.$ending"
}

# Usage: generate LANGUAGE FOLDER    They are read from this machine's library, and suit every target.
generate() {
  local own
  own=$(library cdylib)
  cargo run --locked --quiet --package lanternwire-bindgen --features generator --profile generator -- \
    generate "$own" --language "$1" --no-format --out-dir "$2"
  [[ $1 == python ]] || return 0
  # Python loads the library from beside its module.
  cp "$own" "$2"
  { echo; cat bindings/listening.py; } >> "$2/lanternwire.py"
}
