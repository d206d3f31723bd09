// One streamed answer, from OpenAI's chat API.

import type { Wallet } from "./quietmeter/browser.js";
import { Refused } from "./trouble.js";

export interface Message {
  role: "user" | "assistant";
  content: string;
}

interface Event {
  error?: unknown;
  choices?: { delta?: { content?: string | null; refusal?: string | null }; finish_reason?: string | null }[];
}

/** With the same `key`, a question gets the answer that has been paid for, if that was lost. The key stays in the wallet. */
export interface Order {
  model: string;
  tokens: number;
  key: string;
}

export function ask(wallet: Wallet, { model, tokens, key }: Order, messages: Message[], signal: AbortSignal): Promise<Response> {
  const body = JSON.stringify({ model, max_tokens: tokens, stream: true, messages });
  const headers = { "content-type": "application/json", "idempotency-key": key };
  return wallet.fetch("/v1/chat/completions", { method: "POST", headers, body, signal });
}

/** What the user is told of an answer that has ended for this reason. Servers have several words for a whole one. */
function problemOf(reason: string | undefined): string | undefined {
  if (reason === undefined) return "The model did not say that this answer is whole.";
  if (["stop", "eos", "eos_token", "end_turn", "stop_sequence"].includes(reason)) return undefined;
  if (reason === "length") return "The answer was cut off at its limit of length.";
  if (reason === "content_filter") return "The provider's filter has withheld some or all of this answer.";
  return `The answer ended early, for the reason "${reason}".`;
}

async function bodyOf(reply: Response): Promise<unknown> {
  const text = await reply.text().catch(() => "");
  try {
    return JSON.parse(text);
  } catch {
    return text;
  }
}

/** Gives `take` the answer's text as it comes, and says why that is not the whole answer, if it is not. */
export async function readAnswer(reply: Response, take: (text: string) => void): Promise<string | undefined> {
  if (!reply.ok || !reply.body) throw new Refused(await bodyOf(reply), reply.status);
  let rest = "";
  let reason: string | undefined;
  const write = (piece: string): void => {
    const lines = (rest + piece).split("\n");
    rest = lines.pop() ?? "";
    for (const line of lines.filter((it) => /^data: ?\{/.test(it))) {
      const event = JSON.parse(line.slice("data:".length)) as Event;
      if (event.error) throw new Refused(event, reply.status);
      const choice = event.choices?.[0];
      take((choice?.delta?.content ?? "") + (choice?.delta?.refusal ?? ""));
      // A filter may report after the model has stopped.
      if (choice?.finish_reason && !(reason && problemOf(reason))) reason = choice.finish_reason;
    }
  };
  await reply.body.pipeThrough(new TextDecoderStream()).pipeTo(new WritableStream({ write }));
  return problemOf(reason);
}
