// One user's life with the web wallet. Each test goes on from the one before.

import assert from "node:assert/strict";
import { spawn } from "node:child_process";
import { env, kill } from "node:process";
import { readFileSync } from "node:fs";
import { after, test } from "node:test";
import { chromium } from "playwright-core";
import { cluster, DEPOSIT, freeze, patience, run, serve, until } from "../cluster.js";

const PHONE = { width: 360, height: 740 };
const SLOW = "[sim tokens=1000 pace=300ms]";

await serve("dev", "--dir", cluster[1], "--threads", "1", "--provider", "Example AI", "--billing", "--web-wallet", env.WEB_WALLET);
const link = `http://127.0.0.1:${readFileSync(`${cluster[1]}/web-wallet.port`, "utf8")}/`;
const browser = await chromium.launch({ executablePath: env.CHROMIUM });
after(() => browser.close());

const [errors, requests] = [[], []];
const context = await browser.newContext({ viewport: { width: 900, height: 640 } });
context.setDefaultTimeout(patience.timeout / 2);
context.on("weberror", (it) => errors.push(it.error()));
context.on("request", (it) => requests.push(it));
let [page, words] = [await open(), []];

async function open() {
  const tab = await context.newPage();
  await tab.goto(link);
  return tab;
}

/** By the keyboard alone. */
async function press(tab, name) {
  const control = tab.getByRole("button", { name, exact: true }).or(tab.getByRole("link", { name, exact: true })).first();
  await control.waitFor();
  for (let tabs = 0; !(await control.evaluate((it) => it.matches(":focus"))); tabs++) {
    assert.ok(tabs < 40, `the keyboard cannot reach ${name}`);
    await tab.keyboard.press("Tab");
  }
  await tab.keyboard.press("Enter");
}

/** Checks that nothing is wider than a phone. */
async function look(name) {
  const usual = page.viewportSize();
  const shoot = (size) => env.SCREENSHOTS && page.screenshot({ path: `${env.SCREENSHOTS}/${name}-${size}.png` });
  await shoot("wide");
  await page.setViewportSize(PHONE);
  await page.emulateMedia({ colorScheme: "dark" });
  await shoot("phone");
  const widths = await page.locator("html, section").evaluateAll((all) => all.map((it) => it.scrollWidth));
  assert.equal(Math.max(...widths), PHONE.width, name);
  await page.setViewportSize(usual);
  await page.emulateMedia({ colorScheme: "light" });
}

const nanos = (text) => Math.round(Number(text.match(/\$([\d.]+)/)[1]) * 1e9);

async function send(tab, text) {
  const count = await tab.locator("#turns .assistant").count();
  await tab.getByLabel("Message").fill(text);
  await tab.getByLabel("Message").press("Enter");
  return tab.locator("#turns .assistant").nth(count);
}

const costOf = async (answer) => nanos(await answer.locator(".cost").textContent());

/** The page's balance comes to what was paid in, less what the provider's audit says was charged. */
async function assertExactBooks(tab, deposits = 1) {
  await until(async () => {
    await press(tab, "Wallet");
    await press(tab, "Chat");
    const { charged, open_claims: open } = JSON.parse(run("audit", ...cluster, "--json"));
    return open === 0 && nanos(await tab.locator("#balance").textContent()) === deposits * DEPOSIT - charged;
  });
}

async function payIn(tab) {
  await press(tab, "Pay in");
  await tab.locator("#unpaid").waitFor();
  const code = await tab.locator("#code").textContent();
  await tab.getByText("unused for 365 days expires").waitFor();
  await look("pay-in");
  await tab.reload();
  await tab.locator("#unpaid").waitFor();
  assert.equal(await tab.locator("#code").textContent(), code);
  run("deposit", ...cluster, code, "20");
  await tab.getByText("has arrived").waitFor();
  await press(tab, "Start a chat");
}

test("no deposit code is shown until the words are confirmed", patience, async () => {
  await page.getByRole("heading", { name: "with no account" }).waitFor();
  await look("welcome");
  await press(page, "Create a wallet");
  await press(page, "Back, I already have a wallet");
  await page.getByRole("heading", { name: "with no account" }).waitFor();
  await press(page, "Create a wallet");
  await page.getByRole("heading", { name: "Write down these words" }).waitFor();
  words = await page.locator("#new-words li").allTextContents();
  assert.equal(words.length, 24);
  await look("words");

  await page.goto(`${link}#pay-in`);
  await page.reload();
  await press(page, "I have written them down");
  await press(page, "Continue");
  await page.getByText("That is not word").waitFor();
  await look("check");
  assert.equal(await page.locator("#code").textContent(), "…");
  for (const label of await page.locator("#questions label").all()) {
    await label.locator("input").fill(` ${words[(await label.textContent()).match(/\d+/)[0] - 1].toUpperCase()}`);
  }
  await press(page, "Continue");
  await page.locator("#unpaid").waitFor();
});

test("an answer needs money, and then shows its cost", patience, async () => {
  await press(page, "Chat");
  await (await send(page, "Hello")).getByText("does not cover").waitFor();
  await payIn(page);
  await press(page, "New chat");
  const markup = "<img src=x onerror=alert(1)> [sim tokens=40]";
  const [short, long] = [await costOf(await send(page, markup)), await costOf(await send(page, "[sim tokens=90]"))];
  assert.ok(0 < short && short < long);
  assert.equal(await page.locator("#turns .user").first().textContent(), markup);
  await assertExactBooks(page);
  await press(page, "New chat");
  await costOf(await send(page, "What does the provider learn about me?"));
  await costOf(await send(page, "And what does the relay learn?"));
  await look("chat");

  await press(page, "History");
  const answers = page.locator("#entries tr", { hasText: "Answer from sim" });
  await answers.nth(3).waitFor();
  assert.deepEqual((await answers.locator("td:nth-child(2)").allTextContents()).slice(2).map(nanos), [long, short]);
  assert.doesNotMatch((await page.locator("#entries tr").allTextContents()).join("\n"), /^Fees.*\nFees/m);
  await look("history");
  await press(page, "Wallet");
  await press(page, "Show my words");
  await page.locator("#kept-words").waitFor();
  assert.deepEqual(await page.locator("#kept-words li").allTextContents(), words);
  await look("wallet");
  await press(page, "Chat");
});

test("an answer that is cut at its limit, or stopped before it begins, says so", patience, async () => {
  await (await send(page, "[sim tokens=2000]")).getByText("cut off at its limit").waitFor();
  await press(page, "New chat");
  await page.getByLabel("Message").fill(SLOW);
  await page.getByLabel("Message").evaluate((field) => {
    for (const key of ["Enter", "Escape"]) field.dispatchEvent(new globalThis.KeyboardEvent("keydown", { key }));
  });
  await page.getByText("History has its cost, if it ran").waitFor();
  await press(page, "New chat");
});

test("two tabs pay at once", patience, async () => {
  const other = await open();
  const running = await send(page, SLOW);
  await running.getByText(/\w/).waitFor();
  for (let call = 0; call < 3; call++) assert.ok((await costOf(await send(other, `Call ${call}`))) > 0);
  await page.bringToFront();
  await press(page, "Stop");
  assert.ok((await costOf(running)) > 0);
  await assertExactBooks(page);
  await other.bringToFront();
  await assertExactBooks(other);
  await other.close();
});

async function calls() {
  await press(page, "History");
  const balance = await page.locator("#balance").textContent();
  await page.locator("#entries tr").first().getByText(balance, { exact: true }).waitFor();
  const count = await page.locator("#entries tr", { hasText: "Answer from" }).count();
  await press(page, "Chat");
  return count;
}

test("an answer goes on after a reload, and is paid for once", patience, async () => {
  const before = await calls();
  const answer = await send(page, "[sim tokens=100 pace=100ms]");
  await answer.getByText(/\w/).first().waitFor();
  await page.reload();
  await answer.locator(".cost").waitFor();
  assert.equal((await answer.locator(".text").textContent()).split(" ").length, 100);
  await assertExactBooks(page);
  assert.equal(await calls(), before + 1);
});

test("so it does if the reload comes before its first word", patience, async () => {
  const before = await calls();
  const answer = await send(page, "[sim tokens=20 delay=8s]");
  await until(() => JSON.parse(run("audit", ...cluster, "--json")).open_claims > 0);
  await page.reload();
  // Until its receipt has come, a resumed answer points to the history.
  await answer.locator(".cost").getByText("Cost $").waitFor();
  assert.ok((await costOf(answer)) > 0);
  assert.equal((await answer.locator(".text").textContent()).split(" ").length, 20);
  await assertExactBooks(page);
  assert.equal(await calls(), before + 1);
});

test("the next tab collects the refund of one that was killed in mid-call", patience, async () => {
  // The gateway cannot tell a crash from an outage, so this runs to its end, a minute later.
  await (await send(page, "[sim tokens=200 pace=300ms]")).getByText(/\w/).waitFor();
  const crashed = page.waitForEvent("crash");
  (await context.newCDPSession(page)).send("Page.crash").catch(() => {});
  await crashed;
  await page.close();
  page = await open();
  assert.ok((await costOf(await send(page, "Still there?"))) > 0);
  await assertExactBooks(page);
});

test("after storage is cleared, the words bring back all the money", patience, async () => {
  await page.goto("about:blank");
  await (await context.newCDPSession(page)).send("Storage.clearDataForOrigin", { origin: link.slice(0, -1), storageTypes: "all" });
  await page.close();
  page = await open();
  await press(page, "I have 24 words");
  await page.getByLabel("Your 24 words").fill(words.with(6, "zzzebra").join(" "));
  await press(page, "Recover my wallet");
  await page.locator("#trouble").getByText("zzzebra").waitFor();
  await look("recover");
  await page.getByLabel("Your 24 words").fill(words.map((word, at) => `${at + 1}. ${word.toUpperCase()}`).join("\n"));
  await press(page, "Recover my wallet");
  await press(page, "Chat");
  assert.ok((await costOf(await send(page, "Back again"))) > 0);
  await assertExactBooks(page);
  await payIn(page);
  await assertExactBooks(page, 2);
});

test("only the page's host and the relay were called, and nothing was thrown", patience, async () => {
  const { relays } = await (await context.request.get(`${link}provider.json`)).json();
  const outward = requests.filter((it) => !it.url().startsWith(link));
  assert.ok(outward.some((it) => it.method() === "POST"));
  for (const request of outward) {
    assert.ok(request.url().startsWith(`${relays[0]}/`), request.url());
    for (const header of ["referer", "cookie", "content-type"]) assert.ok(!request.headers()[header], header);
  }
  assert.deepEqual(errors, []);
});

const nodes = JSON.parse(readFileSync(`${cluster[1]}/cluster.json`)).nodes;
const ofRole = (...roles) => nodes.filter((node) => roles.includes(node.role));
const revived = [];
after(() => revived.forEach((child) => child.kill("SIGKILL")));

async function frozen(role, work) {
  await freeze(ofRole(role).map((node) => node.pid));
  try {
    await work();
  } finally {
    for (const { pid } of ofRole(role)) kill(pid, "SIGCONT");
  }
}

/** Kills those nodes, and starts them again after `work`. */
async function without(roles, work) {
  const isUp = (node) => globalThis.fetch(`${node.admin_url}/healthz`).then(() => true, () => false);
  for (const { pid } of ofRole(...roles)) kill(pid, "SIGKILL");
  for (const node of ofRole(...roles)) await until(async () => !(await isUp(node)));
  await work();
  for (const node of ofRole(...roles)) {
    let child;
    // A new process stops at once if the old one still holds its locks.
    await until(() => {
      if (child?.exitCode !== null) revived.push((child = spawn(node.argv[0], node.argv.slice(1), { stdio: "ignore" })));
      return isUp(node);
    });
    node.pid = child.pid;
  }
  for (const node of nodes) await until(async () => (await globalThis.fetch(`${node.admin_url}/readyz`)).ok);
}

/** What a new chat's first message ends in. */
async function outcome(text = "Hello") {
  await press(page, "New chat");
  const answer = await send(page, text);
  await answer.locator(".cost, .problem").first().waitFor();
  return answer.innerText();
}

test("a gift is claimed on the page", patience, async () => {
  await press(page, "Pay in");
  for (const [gift, result] of [["gift-1", "copy all of it"], [run("gift", "20", ...cluster), "$20.00 has arrived"]]) {
    await page.getByLabel("Or a gift").fill(gift);
    await press(page, "Claim the gift");
    await page.getByText(result).waitFor();
  }
  await assertExactBooks(page, 3);
});

test("a model's own error is shown, and a chat that was put away comes back", patience, async () => {
  assert.match(await outcome("[sim fail=400]"), /asked for this failure/);
  const bodies = [{ object: "error", message: "No" }, { error: "No" }, { detail: "No" }, [{ error: { message: "No" } }], "No"];
  const read = (all) => import("./trouble.js").then(({ Refused }) => all.map((body) => new Refused(body, 400).message));
  assert.deepEqual(await page.evaluate(read, bodies), bodies.map(() => "No"));
  await press(page, "New chat");
  await press(page, "Bring back the last chat");
  await page.locator("#turns").getByText("[sim fail=400]").waitFor();
});

test("a resumed answer shows its cost", patience, async () => {
  await assertExactBooks(page, 3);
  await press(page, "New chat");
  const answer = await send(page, "[sim tokens=120 pace=100ms]");
  await answer.getByText(/\w/).first().waitFor();
  await page.reload();
  await answer.locator(".cost").getByText("Cost $").waitFor();
});

test("a phone's keyboard leaves the conversation half of the screen", patience, async () => {
  const usual = page.viewportSize();
  await page.setViewportSize({ ...PHONE, height: 340 });
  await page.getByLabel("Message").focus();
  if (env.SCREENSHOTS) await page.screenshot({ path: `${env.SCREENSHOTS}/keyboard.png` });
  assert.ok((await page.locator("#turns").boundingBox()).height >= 170);
  await page.setViewportSize(usual);
});

test("a hanging relay is told of, in an answer and at Pay in, and both go on", patience, async () => {
  await press(page, "New chat");
  const answer = await send(page, "[sim tokens=150 pace=100ms]");
  await answer.getByText(/\w/).first().waitFor();
  await frozen("relay", async () => {
    await page.getByText("Nothing is arriving").waitFor();
    await look("silence");
    await press(page, "Pay in");
    await page.getByText("This page keeps trying").filter({ visible: true }).waitFor();
  });
  await page.locator("#unpaid").waitFor();
  await press(page, "Chat");
  assert.ok((await costOf(answer)) > 0);
  assert.equal((await answer.locator(".text").textContent()).split(" ").length, 150);
  assert.equal(await page.locator("#silence").textContent(), "");
});

test("an outage is told in plain words, and its banner goes with it", patience, async () => {
  await without(["relay"], async () => {
    await page.reload();
    await page.locator("#trouble").getByText("cannot be reached just now").waitFor();
    assert.doesNotMatch(await page.locator("body").innerText(), /gateway|`/);
  });
  await page.locator("#trouble").waitFor({ state: "hidden" });
  await until(async () => (await outcome()).includes("Cost $"));
});

test("a failed download is no damage, and is tried again", patience, async () => {
  await context.route("**/*.wasm", (route) => route.abort());
  await page.reload();
  await page.getByRole("heading", { name: "has not loaded fully" }).waitFor();
  assert.equal(await page.getByRole("button", { name: "Remove" }).count(), 0);
  await context.unrouteAll();
  await page.getByLabel("Message").waitFor();
  await until(async () => (await outcome()).includes("Cost $"));
});

test("after many restarts the page says why it holds back, and offers to go on", patience, async () => {
  for (let said = "", restarts = 0; !said.includes("unusually often"); restarts++) {
    assert.ok(restarts < 8, "the wallet never minded");
    await without(["ledger", "gateway", "relay"], () => {});
    await until(async () => /Cost \$|unusually often/.test((said = await outcome())));
  }
  await look("distrust");
  await Promise.all([page.waitForEvent("load"), press(page, "Trust the provider and go on now")]);
  await page.locator("#rates").getByText("tokens").waitFor();
  assert.equal(await page.getByLabel("Message").inputValue(), "Hello");
  await until(async () => (await outcome()).includes("Cost $"));
  assert.deepEqual(errors, []);
});
