"""The web wallet in headless Chromium, used through its own buttons and fields.

It needs Chromium, and `web/build` to have run.
"""

import itertools
import json
import os
import pathlib
import queue
import re
import shutil
import subprocess
import threading
import time

from lib.known_common import control
from lib.rig import Cluster, run, until

FLAGS = "--headless --no-sandbox --remote-debugging-pipe --disable-background-networking --no-first-run"
FLAGS += " --disable-component-update --disable-sync"
ONLY_LOOPBACK = "--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE 127.0.0.1"


class Site(Cluster):
    """A `dev` cluster, with the link of its web wallet in `page`. Its backend answers with `handler`, if given."""

    def __init__(self, *flags, handler=None):
        super().__init__(*flags)
        self.handler = handler

    def start(self):
        control(pathlib.Path("web/dist/index.html").exists(), "web/build has not run")
        self.backend.RequestHandlerClass = self.handler or self.backend.RequestHandlerClass
        super().start()
        self.page = re.search(r"web wallet is at (\S+)", (self.root / "child-0.log").read_text())[1]
        return self

    def set_output_rate(self, dollars):
        file = self.dir / "prices.toml"
        file.write_text(re.sub(r'(?m)^output = "\$.*?"', f'output = "${dollars}"', file.read_text()))
        run("provision", "--cluster", self.dir)
        time.sleep(5)

    def pay_in(self, code, dollars):
        run("deposit", "--cluster", self.dir, code, dollars)


class Browser:
    """One profile. It is driven over the pipes of Chromium's DevTools protocol, and ends with the cluster."""

    def __init__(self, c, profile=None):
        control(shutil.which("chromium"), "it needs chromium")
        self.c, self.numbers, self.waiting = c, itertools.count(1), {}
        self.profile = profile or c.root / f"profile-{len(c.children)}"
        argv = ["chromium", *FLAGS.split(), ONLY_LOOPBACK, f"--user-data-dir={self.profile}", "about:blank"]
        self.process = subprocess.Popen(
            ["sh", "-c", 'exec "$@" 3<&0 4>&1 </dev/null >/dev/null 2>&1', "sh", *argv],
            stdin=subprocess.PIPE,
            stdout=subprocess.PIPE,
            start_new_session=True,
        )
        c.children.append(self.process)
        threading.Thread(target=self.read, daemon=True).start()

    def read(self):
        rest = b""
        while data := os.read(self.process.stdout.fileno(), 1 << 16):
            *messages, rest = (rest + data).split(b"\0")
            for message in map(json.loads, messages):
                if message.get("method") == "Page.javascriptDialogOpening":
                    self.send("Page.handleJavaScriptDialog", message["sessionId"], accept=True)
                elif "id" in message:
                    self.waiting.pop(message["id"]).put(message)

    def send(self, method, session=None, **params):
        number, answer = next(self.numbers), queue.Queue()
        self.waiting[number] = answer
        message = {
            "id": number,
            "method": method,
            "params": params,
            **({"sessionId": session} if session else {}),
        }
        self.process.stdin.write(json.dumps(message).encode() + b"\0")
        self.process.stdin.flush()
        return answer

    def ask(self, method, session=None, **params):
        answer = self.send(method, session, **params).get(timeout=60)
        return answer.get("result", {})

    def tab(self, url=None):
        return Tab(self, url or self.c.page)


class Tab:
    def __init__(self, browser, url):
        self.browser, self.c = browser, browser.c
        self.target = browser.ask("Target.createTarget", url=url)["targetId"]
        self.session = browser.ask("Target.attachToTarget", targetId=self.target, flatten=True)["sessionId"]
        self.ask("Page.enable")

    def ask(self, method, **params):
        return self.browser.ask(method, self.session, **params)

    def value(self, source):
        answer = self.ask("Runtime.evaluate", expression=source, returnByValue=True, awaitPromise=True)
        return answer.get("result", {}).get("value")

    def on(self, selector, source):
        return self.value(
            f"((it) => it?.checkVisibility() ? ({source}) : null)(document.querySelector({selector!r}))"
        )

    def text(self, selector):
        """What the user can read there, which is nothing if it is hidden."""
        return " ".join((self.on(selector, "it.innerText") or "").split())

    def shows(self, selector, pattern=".", seconds=90):
        """The text there once it matches, or nothing if it does not in time."""
        deadline = time.time() + seconds
        while not re.search(pattern, text := self.text(selector)):
            if time.time() > deadline:
                return ""
            time.sleep(0.1)
        return text

    def wait(self, selector, pattern=".", seconds=90):
        text = self.shows(selector, pattern, seconds)
        control(text, f"{selector} never showed {pattern}. The page has: {self.text('body')[:300]}")
        return text

    def click(self, selector, times=1, gap=0.12):
        middle = "(it.scrollIntoView(), (r => [r.x + r.width / 2, r.y + r.height / 2])(it.getBoundingClientRect()))"
        self.ask("Page.bringToFront")
        x, y = until(lambda: self.on(selector, middle), 90, f"{selector} did not appear")
        for count in range(1, times + 1):
            time.sleep(gap * (count > 1))
            for kind in "mousePressed", "mouseReleased":
                self.ask("Input.dispatchMouseEvent", type=kind, x=x, y=y, button="left", clickCount=count)

    def paste(self, selector, text):
        self.click(selector)
        self.on(selector, "it.select()")
        self.ask("Input.insertText", text=text)

    def go(self, page):
        self.click(f'#pages a[href="#{page}"]')

    def reload(self):
        self.value("window.isOld = true")
        self.ask("Page.reload")
        until(
            lambda: self.value("!window.isOld && document.readyState == 'complete'"),
            30,
            "the page did not reload",
        )

    def close(self):
        self.browser.ask("Target.closeTarget", targetId=self.target)

    def create(self):
        """Makes a wallet, passes the check of its words, and returns them."""
        self.click("#begin")
        words = self.wait("#new-words").split()
        self.click("#written")
        for at, place in enumerate(re.findall(r"\d+", self.wait("#questions")), 1):
            self.paste(f"#questions label:nth-child({at}) input", words[int(place) - 1])
        self.click("#check-words button")
        return " ".join(words)

    def recover(self, words):
        self.click("#other-way")
        self.paste("#old-words", words)
        self.click("#begin")

    def fund(self, dollars=20):
        self.go("pay-in")
        self.c.pay_in(self.wait("#code", "qm1"), dollars)
        self.wait("#arrived")

    def write(self, prompt):
        self.go("chat")
        self.wait("#rates")
        self.paste("#prompt", prompt)

    def chat(self, prompt="hello"):
        self.write(prompt)
        self.click("#send")
        return self.wait("#turns li:last-child", r"Cost \$")
