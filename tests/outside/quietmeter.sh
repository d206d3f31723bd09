# shellcheck shell=bash
# Sourced by the checks that run the binary. Set QUIETMETER to test another than `cargo test` builds.

# Prints the path of a binary or an example. `cargo build` would choose other features, and so
# compile much of it a second time.
built() {
    cargo test --workspace --locked --no-run --quiet --message-format json-render-diagnostics |
        python3 "$(dirname "${BASH_SOURCE[0]}")/sdks/binary.py" "$1"
}

QUIETMETER=${QUIETMETER:-$(built quietmeter)}
export QUIETMETER
