"""Prints the path of the program that its argument names, given Cargo's JSON messages on stdin."""

import json
import sys

for message in map(json.loads, sys.stdin):
    built = message.get("executable") and not message["profile"]["test"]
    if built and message["target"]["name"] == sys.argv[1]:
        print(message["executable"])
