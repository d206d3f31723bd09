#!/usr/bin/env python3
"""Stands in for Cargo under maturin: it reports the binary in $BUILT, in place of building another."""

import json
import os
import subprocess
import sys

if sys.argv[1] != "rustc":
    os.execvp("cargo", ["cargo", *sys.argv[1:]])

packages = json.loads(subprocess.check_output(["cargo", "metadata", "--no-deps", "--format-version=1"]))
[package] = [it for it in packages["packages"] if it["name"] == "quietmeter"]
[target] = [it for it in package["targets"] if it["kind"] == ["bin"]]
artifact = {
    "reason": "compiler-artifact",
    "package_id": package["id"],
    "manifest_path": package["manifest_path"],
    "target": target,
    "profile": {"opt_level": "2", "debug_assertions": True, "overflow_checks": True, "test": False},
    "features": [],
    "filenames": [os.environ["BUILT"]],
    "executable": os.environ["BUILT"],
    "fresh": True,
}
print(json.dumps(artifact))
