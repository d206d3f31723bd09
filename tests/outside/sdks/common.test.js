// What the two vendors' tests share. test_sdks.py runs them, and checks the books afterwards.

import { appendFileSync } from "node:fs";
import { env } from "node:process";

export const schema = {
  type: "object",
  properties: { text: { type: "string" } },
  required: ["text"],
  additionalProperties: false,
};

export const user = (content) => [{ role: "user", content }];

export const oneToSixteen = Array.from({ length: 16 }, (_, index) => index + 1);

/** Notes the token counts that an SDK showed for one call, or its units. A failed call has none. */
export function saw(path, input = 0, cached = 0, output = 0, units = 0) {
  appendFileSync(env.USAGE_FILE, JSON.stringify([path, input, cached, output, units]) + "\n");
}
