"""What the tests need before they start."""

from job import Job, Kind

TOOLS, RELEASE, TESTS, WEB = "build/tools", "build/release", "build/tests", "build/web"
CARGO = ["--workspace", "--locked"]
# A small machine needs that long.
MOST_SECONDS = 3 * 3600


def jobs() -> list[Job]:
    tests = ["cargo", "test", *CARGO, "--no-run", "--message-format", "json-render-diagnostics"]
    # The simulator's own program is left out, since no script runs it.
    release = ["cargo", "build", "--release", *CARGO, "--bin=quietmeter", "--bin=quietmeter-lab"]
    return [
        Job(name, argv, Kind.BUILD, needs, MOST_SECONDS)
        for name, argv, needs in [
            (TOOLS, ["tests/runner/tools"], []),
            (RELEASE, release, []),
            (TESTS, tests, []),
            (WEB, ["bash", "-ec", "web/build; cd tests/outside/viem; source ../node.sh"], [TOOLS]),
        ]
    ]
