# shellcheck shell=bash
# Sourced by the scripts that build WebAssembly. It gets Rust's library for that target. They need clang too, for blst.

target=wasm32-unknown-unknown
if [[ ! -d $(rustc --print target-libdir --target $target) ]]; then
    if command -v micromamba >/dev/null; then
        rust=${XDG_CACHE_HOME:-$HOME/.cache}/quietmeter/wasm-rust
        [[ -d $rust/lib/rustlib/$target ]] ||
            micromamba create --quiet --yes --prefix "$rust" --channel conda-forge rust=1.96 rust-std-$target=1.96
        PATH=$rust/bin:$PATH
    else
        rustup target add $target
    fi
fi
