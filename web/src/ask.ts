// One streamed answer, from OpenAI's chat API.

import type { Model, Wallet } from "./quietmeter/browser.js";

export interface Message {
  role: "user" | "assistant";
  content: string;
}

interface Failure {
  error?: { message?: string; code?: string };
}

interface Event extends Failure {
  choices?: { delta?: { content?: string | null }; finish_reason?: string | null }[];
}

/** An error that the wallet, the gateway or the model has sent. */
export class Refused extends Error {
  readonly code: string | undefined;

  constructor({ error }: Failure, status: number) {
    super(error?.message ?? `the provider answered with status ${status}`);
    this.code = error?.code;
  }
}

export function ask(wallet: Wallet, model: Model, messages: Message[], tokens: number, signal: AbortSignal): Promise<Response> {
  const body = JSON.stringify({ model: model.name, max_tokens: tokens, stream: true, messages });
  return wallet.fetch("/v1/chat/completions", { method: "POST", headers: { "content-type": "application/json" }, body, signal });
}

/** Gives `take` the answer's text as it comes, and says whether its limit of length has cut it short. */
export async function readAnswer(reply: Response, take: (text: string) => void): Promise<boolean> {
  if (!reply.ok || !reply.body) throw new Refused((await reply.json().catch(() => ({}))) as Failure, reply.status);
  let [rest, isCut] = ["", false];
  const write = (piece: string): void => {
    const lines = (rest + piece).split("\n");
    rest = lines.pop() ?? "";
    for (const line of lines.filter((it) => /^data: ?\{/.test(it))) {
      const event = JSON.parse(line.slice("data:".length)) as Event;
      if (event.error) throw new Refused(event, reply.status);
      take(event.choices?.[0]?.delta?.content ?? "");
      isCut ||= event.choices?.[0]?.finish_reason === "length";
    }
  };
  await reply.body.pipeThrough(new TextDecoderStream()).pipeTo(new WritableStream({ write }));
  return isCut;
}
