// Reads spends and verifying keys from their wire bytes, and has snarkjs judge the proofs.

import assert from "node:assert/strict";
import { Buffer } from "node:buffer";
import { readFileSync } from "node:fs";
import { env } from "node:process";
import { after, test } from "node:test";
import { curves, groth16 } from "snarkjs";

const bigEndian = (bytes) => BigInt(`0x${bytes.toString("hex")}`);
const littleEndian = (bytes) => bigEndian(Buffer.from(bytes).reverse());

function reader(bytes) {
  let at = 0;
  const take = (length) => bytes.subarray(at, (at += length));
  const coordinate = () => bigEndian(take(48));
  const pair = () => [coordinate(), coordinate()].reverse();
  return {
    number: (length) => littleEndian(take(length)),
    g1: () => [coordinate(), coordinate(), 1n],
    g2: () => [pair(), pair(), [1n, 0n]],
    left: () => bytes.length - at,
  };
}

function readKey(hex) {
  const read = reader(Buffer.from(hex, "hex"));
  assert.equal(read.number(1), 1n);
  const key = {
    protocol: "groth16",
    curve: "bls12381",
    nPublic: 8,
    vk_alpha_1: read.g1(),
    vk_beta_2: read.g2(),
    vk_gamma_2: read.g2(),
    vk_delta_2: read.g2(),
    IC: Array.from({ length: 9 }, read.g1),
  };
  assert.equal(read.left(), 0);
  return key;
}

function readSpend(spend) {
  const read = reader(Buffer.from(spend.authorization.replace("Quietmeter ", ""), "base64url"));
  assert.equal(read.number(1), 2n);
  const [, ...claim] = [8, 4, 4, 32, 8, 32, 8].map((length) => read.number(length));
  const proof = { pi_a: read.g1(), pi_b: read.g2(), pi_c: read.g1() };
  assert.equal(read.left(), 0);
  const element = (hex) => littleEndian(Buffer.from(hex, "hex"));
  return { proof, inputs: [element(spend.root), ...claim, element(spend.digest)] };
}

const fresh = JSON.parse(env.SAMPLE_SPENDS);
const frozen = JSON.parse(readFileSync("../../../crates/circuit/tests/vectors.json", "utf8"));
const cases = [
  ["a first spend", fresh.verifying_key, fresh.spends[0]],
  ["a prepared spend of a refund", fresh.verifying_key, fresh.spends[1]],
  ["a prepared spend of a transfer", fresh.verifying_key, fresh.spends[2]],
  ["the spend in the test vectors", frozen.deployment.verifying_key, frozen.spend],
  ["a spend of a gate", fresh.bridge_key, fresh.spends[3]],
  ["the gate's spend in the test vectors", frozen.bridge.verifying_key, frozen.bridge.spend],
];

for (const [name, keyHex, spend] of cases) {
  test(`${name} verifies, and with any input changed does not`, async () => {
    const key = readKey(keyHex);
    const { proof, inputs } = readSpend(spend);
    assert.equal(await groth16.verify(key, inputs, proof), true);
    for (const [at, input] of inputs.entries()) {
      assert.equal(await groth16.verify(key, inputs.with(at, input + 1n), proof), false);
    }
  });
}

test("a proof of one statement does not pass for the other", async () => {
  for (const [keyHex, spend] of [
    [fresh.bridge_key, fresh.spends[0]],
    [fresh.verifying_key, fresh.spends[3]],
  ]) {
    const { proof, inputs } = readSpend(spend);
    assert.equal(await groth16.verify(readKey(keyHex), inputs, proof), false);
  }
});

// The curve's worker threads would keep the process alive.
after(async () => (await curves.getCurveFromName("bls12381")).terminate());
