# shellcheck shell=bash
# Sourced by a check's `run` script, in that check's directory. Needs Node 20 or later.
#
# Installs the packages that tests/outside/package-lock.json pins, and lints the JavaScript there.

outside=$(cd "$(dirname "${BASH_SOURCE[0]}")" && pwd)

# The copy of the pins is written last, so an install that was cut short is done again.
# Checks run side by side, and only the first of them installs.
(
    cd "$outside"
    flock 9
    if ! cmp -s package-lock.json node_modules/.pins; then
        npm ci --ignore-scripts --no-audit --no-fund
        cp package-lock.json node_modules/.pins
    fi
) 9<"$outside/node.sh"
"$outside/node_modules/.bin/eslint" .
