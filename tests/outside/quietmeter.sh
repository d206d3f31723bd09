# shellcheck shell=bash
# Sourced by the checks that run the binary. Set QUIETMETER to test another than `cargo test` builds.

if [[ -z ${QUIETMETER:-} ]]; then
    # `cargo build` would choose other features, and so compile much of it a second time.
    QUIETMETER=$(cargo test --workspace --locked --no-run --quiet --message-format json |
        python3 "$(dirname "${BASH_SOURCE[0]}")/sdks/binary.py")
fi
export QUIETMETER
