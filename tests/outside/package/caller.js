// A program that pays from a wallet. Usage: DIRECTORY PROMPT COUNT. It prints a line as each answer begins, and never closes the wallet.

import { argv, env, stdout } from "node:process";

const { Wallet } = await import(`${env.QUIETMETER_APP}/index.js`);
const [storage, content, count] = argv.slice(2);
const wallet = await Wallet.open({ storage });
const body = JSON.stringify({ model: "sim", stream: true, messages: [{ role: "user", content }] });
for (let left = Number(count); left > 0; left--) {
  const response = await wallet.fetch("/v1/chat/completions", { method: "POST", body });
  stdout.write(response.ok ? `begun ${wallet.bookmark(response)}\n` : `${await response.clone().text()}\n`);
  await response.text();
}
