# shellcheck shell=bash
# Sourced by a check's `run` script, in that check's directory. Needs Python 3.11 or later.
#
# Makes and activates .venv, with the pinned linters and the check's requirements.txt if it has one.
# Then lints every Python file there, and type-checks all but the tests (test_*.py).
# Directories that are given as arguments are treated like the check's own.

outside=$(cd "$(dirname "${BASH_SOURCE[0]}")" && pwd)

pins=("$outside/linters.txt")
for directory in . "$@"; do
    if [[ -f $directory/requirements.txt ]]; then
        pins+=("$directory/requirements.txt")
    fi
done

# The copy of the pins is written last, so an install that was cut short is done again.
if ! cat "${pins[@]}" | cmp -s - .venv/pins; then
    python3 -m venv --clear .venv
    .venv/bin/pip install --quiet --disable-pip-version-check "${pins[@]/#/--requirement=}"
    cat "${pins[@]}" >.venv/pins
fi
# shellcheck source=/dev/null
source .venv/bin/activate

ruff check --no-cache --config "$outside/ruff.toml" . "$@"
ruff format --no-cache --config "$outside/ruff.toml" --check . "$@"

mapfile -t sources < <(find . "$@" \( -name .venv -o -name node_modules \) -prune -o -name '*.py' ! -name 'test_*' -print)
if ((${#sources[@]})); then
    mypy --strict --cache-dir .venv/mypy-cache "${sources[@]}"
fi
