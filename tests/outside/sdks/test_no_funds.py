"""A wallet with no funds, as the user of each SDK sees it."""

import os
import subprocess
import sys
import tempfile
import unittest
from pathlib import Path

from stack import DEADLINE_SECONDS, Stack

PRICES = Path(__file__).parents[3] / "crates/meter/sample-prices.toml"
REQUEST = 'model="sim", max_tokens=9, messages=[{"role": "user", "content": "Hello"}]'


class NoFunds(unittest.TestCase):
    @classmethod
    def setUpClass(cls):
        stack = cls.enterClassContext(Stack())
        directory = Path(stack.enter_context(tempfile.TemporaryDirectory()))
        methods = 'methods = { eth_blockNumber = "$0.001", eth_call = "$0.001",'
        (directory / "prices.toml").write_text(PRICES.read_text().replace("methods = {", methods))
        seller = ["--provider", "Acme", "--checkout", "https://pay.example/buy?code={code}"]
        cls.wallet = ["wallet", "--dir", str(directory / "wallet")]
        stack.run(*cls.wallet, "init", *stack.serve("dev", "--dir", str(directory), *seller))

    def run_app(self, *command):
        command = [os.environ["QUIETMETER"], *self.wallet, "run", "--", *command]
        return subprocess.run(command, capture_output=True, text=True, timeout=DEADLINE_SECONDS)

    def test_a_python_traceback_says_where_to_pay(self):
        for app in [
            f"import openai; openai.OpenAI().chat.completions.create({REQUEST})",
            f"import anthropic; anthropic.Anthropic().messages.create({REQUEST})",
        ]:
            last_line = self.run_app(sys.executable, "-c", app).stderr.splitlines()[-1]
            self.assertRegex(
                last_line,
                r"^(openai|anthropic)\.\w+Error: .*Buy credit from Acme at https://pay\.example/buy\b",
            )

    def test_each_node_client_says_where_to_pay(self):
        ended = self.run_app("node", "no-funds.test.js")
        self.assertEqual(ended.returncode, 0, ended.stdout + ended.stderr)
