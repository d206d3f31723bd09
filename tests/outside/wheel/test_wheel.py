"""Run by `try`, in an environment that has the wheel and is not on the PATH. There are two providers."""

import contextlib
import gzip
import io
import json
import os
import socket
import subprocess
import sys
import textwrap
import time
import unittest
import urllib.request
import wave
from pathlib import Path

import anthropic
import openai
import quietmeter

PROGRAM = str(Path(sys.executable).with_name("quietmeter"))
HELLO = [{"role": "user", "content": "Hello"}]
DEADLINE_SECONDS = 300
clusters = {}


def run(*arguments):
    return subprocess.check_output([PROGRAM, *arguments], text=True, timeout=DEADLINE_SECONDS).strip()


def refusal(*arguments):
    done = subprocess.run([PROGRAM, "wallet", *arguments], capture_output=True, text=True)
    assert done.returncode and not done.stdout, done
    return done.stderr


def app(source, *before, **variables):
    """Returns its output once the proxy, which shares its stderr, has ended too."""
    command = [*before, sys.executable, "-W", "error::ResourceWarning", "-c", textwrap.dedent(source)]
    variables = os.environ | variables
    done = subprocess.run(command, capture_output=True, text=True, timeout=DEADLINE_SECONDS, env=variables)
    assert done.returncode == 0 and "Warning" not in done.stderr, done.stderr
    return done.stdout


def until(holds):
    deadline = time.monotonic() + DEADLINE_SECONDS
    while not holds():
        assert time.monotonic() < deadline
        time.sleep(0.1)


def is_listening(url):
    with socket.socket() as probe:
        return probe.connect_ex(("127.0.0.1", int(url.rsplit(":", 1)[1]))) == 0


def setUpModule():
    stack, starting = unittest.enterModuleContext(contextlib.ExitStack()), {}
    for name in ["default", "acme"]:
        command = [PROGRAM, "dev", "--dir", name, "--gateways", "1"]
        starting[name] = stack.enter_context(subprocess.Popen(command, stdout=subprocess.PIPE, text=True))
        stack.callback(starting[name].terminate)
    for name, cluster in starting.items():
        clusters[name] = cluster.stdout.readline().split()[1]
        run("wallet", *(["init"] if name == "default" else ["add", name]), clusters[name])
        run("deposit", "--cluster", name, run("wallet", "--provider", name, "deposit-code"), "5")


def calls():
    rows = json.loads(run("wallet", "spending", "--by", "provider", "--json"))
    return {name: sum(it["calls"] for it in rows if it["provider"] == name) for name in clusters}


class Wheel(unittest.TestCase):
    @contextlib.contextmanager
    def paying(self, **more):
        expected = {name: count + more.get(name, 0) for name, count in calls().items()}
        yield
        until(lambda: sum(calls().values()) >= sum(expected.values()))
        self.assertEqual(calls(), expected)

    def test_an_unmodified_app_pays_under_wallet_run(self):
        source = f"""
            from openai import OpenAI
            with OpenAI() as client:
                answer = client.chat.completions.create(model="sim", messages={HELLO})
                print(answer.choices[0].message.content)
                for chunk in client.chat.completions.create(model="acme/sim", messages={HELLO}, stream=True):
                    print(chunk.choices[0].delta.content or "", end="")
        """
        with self.paying(default=1, acme=1):
            self.assertRegex(app(source, PROGRAM, "wallet", "run", "--"), r"^ \w.*\n \w")

    def test_three_lines_pay_with_either_sdk_and_past_an_http_proxy(self):
        source = f"""
            import anthropic, openai, quietmeter
            with openai.OpenAI(**quietmeter.connect()) as client:
                answer = client.chat.completions.create(model="sim", messages={HELLO})
                print(answer.choices[0].message.content)
            with anthropic.Anthropic(**quietmeter.connect("acme", max_call=0.5)) as client:
                print(client.messages.create(model="sim", max_tokens=9, messages={HELLO}).content[0].text)
        """
        with socket.socket() as closed, self.paying(default=1, acme=1):
            closed.bind(("127.0.0.1", 0))
            said = app(source, HTTP_PROXY=f"http://127.0.0.1:{closed.getsockname()[1]}", no_proxy="")
        self.assertRegex(said, r"^ \w.*\n \w")

    def test_forked_workers_share_one_proxy_which_outlives_a_killed_parent_and_no_worker(self):
        source = f"""
            import os, signal, time, openai, quietmeter
            wallet, parent = quietmeter.connect(), os.getpid()
            client = openai.OpenAI(**wallet, max_retries=0)
            def work():
                assert quietmeter.connect() == wallet
                client.chat.completions.create(model="sim", messages={HELLO})
                os.write(1, wallet["base_url"].encode() + b" ")
                os._exit(0)
            for _ in range(3):
                os.fork() or work()
            try:
                while True:
                    os.wait()
            except ChildProcessError:
                pass
            if os.fork():
                os.kill(parent, signal.SIGKILL)
            while os.getppid() == parent:
                time.sleep(0.01)
            time.sleep(0.5)
            work()
        """
        with self.paying(default=4):
            urls = app(source, "sh", "-c", '"$@"; true', "sh").split()
        self.assertEqual(urls, urls[:1] * 4)
        until(lambda: not is_listening(urls[0]))

    def test_what_is_wrong_is_said(self):
        for arguments, said in [
            ({"dir": "nowhere"}, "there is no wallet in"),
            ({"provider": "rival"}, "there is no provider rival. There are: default, acme"),
            ({"max_day": "lots"}, "--max-day"),
        ]:
            with self.assertRaisesRegex(quietmeter.WalletError, said):
                quietmeter.connect(**arguments)
        self.assertIn("already holds a wallet", refusal("add", "acme", clusters["default"]))
        self.assertIn("small letters", refusal("add", "../up", clusters["acme"]))
        self.assertIn("another name", refusal("add", "v1", clusters["acme"]))
        self.assertIn("no provider rival", refusal("pin", "sim", "rival"))
        self.assertIn("2027-01-31", refusal("spending", "--since", "yesterday"))

    def test_only_names_and_pins_choose_a_provider(self):
        wallet = quietmeter.connect()
        client = self.enterContext(openai.OpenAI(**wallet))
        self.assertEqual([it.id for it in client.models.list()], ["sim", "acme/sim"])
        sound = io.BytesIO()
        with wave.open(sound, "wb") as writer:
            writer.setparams((1, 2, 8000, 0, "NONE", ""))
            writer.writeframes(bytes(16000))
        with self.paying(acme=4):
            reply = client.chat.completions.with_raw_response.create(model="acme/sim", messages=HELLO)
            self.assertGreater(client.get(reply.headers["quietmeter-receipt"], cast_to=object)["cost"], 0)
            client.audio.transcriptions.create(model="acme/sim", file=("a.wav", sound.getvalue()))
            with anthropic.Anthropic(**{**wallet, "base_url": wallet["base_url"] + "/acme"}) as other:
                other.messages.create(model="sim", max_tokens=9, messages=HELLO)
            body = gzip.compress(json.dumps({"model": "acme/sim", "messages": HELLO}).encode())
            headers = {"content-encoding": "gzip", "content-type": "application/json"}
            headers["x-api-key"] = wallet["api_key"]
            request = urllib.request.Request(wallet["base_url"] + "/v1/chat/completions", body, headers)
            with urllib.request.urlopen(request) as reply:
                self.assertIn("choices", json.load(reply))
        typed = ["wallet", "call", "/v1/chat/completions", "--data"]
        for name in ["acme", "default"]:
            run("wallet", "pin", "sim", name)
            with self.paying(**{name: 2}):
                client.chat.completions.create(model="sim", messages=HELLO)
                run(*typed, json.dumps({"model": "sim", "messages": HELLO}))
        with self.paying(acme=1):
            run(*typed, json.dumps({"model": "acme/sim", "messages": HELLO}))

    def test_no_call_goes_to_another_provider_than_its_own(self):
        wallet = ["wallet", "--dir", "unfunded"]
        run(*wallet, "add", "broke", clusters["acme"])
        self.assertIn("--provider NAME. There are: broke", refusal(*wallet[1:], "balance"))
        client = self.enterContext(openai.OpenAI(**quietmeter.connect(dir="unfunded")))
        with self.assertRaisesRegex(openai.BadRequestError, "name a provider.*broke"):
            client.chat.completions.create(model="sim", messages=HELLO)

        client = self.enterContext(openai.OpenAI(**quietmeter.connect()))
        run("wallet", "add", "late", clusters["acme"])
        self.addCleanup(subprocess.run, ["rm", "-r", Path.home() / ".quietmeter/wallet/providers/late"])
        with self.paying():
            with self.assertRaisesRegex(openai.BadRequestError, "late.*start it again"):
                client.chat.completions.create(model="late/sim", messages=HELLO)
            source = f"""
                import openai, quietmeter
                try:
                    with openai.OpenAI(**quietmeter.connect()) as client:
                        client.chat.completions.create(model="late/sim", messages={HELLO})
                except openai.APIStatusError as error:
                    print(error.status_code, error.message)
            """
            self.assertRegex(app(source), "^402 .*late: .*quietmeter wallet --provider late deposit-code")

    def test_spending_is_what_the_histories_say(self):
        with self.paying(acme=1), openai.OpenAI(**quietmeter.connect()) as client:
            client.chat.completions.create(model="acme/sim", messages=HELLO)

        def agrees():
            rows = json.loads(run("wallet", "spending", "--by", "provider,day,model", "--json"))
            summed = {}
            for name in clusters:
                for it in json.loads(run("wallet", "--provider", name, "history", "--json")):
                    if it["kind"] in ["call", "fee"]:
                        day = time.strftime("%Y-%m-%d", time.gmtime(it["at"] // 1000))
                        key = (name, day, it.get("model", it.get("path")), it["kind"] == "fee")
                        summed[key] = summed.get(key, 0) + it["amount"]
            label = lambda it: (it["provider"], it["day"], it["model"], it["fees"] > 0)  # noqa: E731
            return summed == {label(it): it["charges"] + it["fees"] for it in rows}

        # A running proxy may pay a fee between two looks.
        until(agrees)
        self.assertRegex(run("wallet", "spending", "--by", "model"), r"\nsim +\d+ +\$0\.\d+ +\$0")
        self.assertEqual(run("wallet", "spending", "--since", "9999-01-01", "--json"), "[]")


if __name__ == "__main__":
    unittest.main()
