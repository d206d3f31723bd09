// What has gone wrong, in a web user's words. The wallet's own are written for a terminal.

/** An error that the wallet, a gateway or a model has sent. */
export class Refused extends Error {
  readonly code: string | undefined;
  readonly isRetryable: boolean;

  /** Servers put their message in several places. */
  constructor(body: unknown, readonly status: number) {
    const outer = Object(Array.isArray(body) ? body[0] : body) as Record<string, unknown>;
    const inner = Object(outer["error"]) as Record<string, unknown>;
    const texts = [inner["message"], outer["error"], outer["message"], outer["detail"], body];
    const said = texts.find((it): it is string => typeof it === "string" && /^\s*[^<\s]/.test(it));
    super(said?.slice(0, 500) ?? `the provider answered with status ${status}`);
    this.code = typeof inner["code"] === "string" ? inner["code"] : undefined;
    this.isRetryable = inner["retryable"] === true;
  }
}

export interface Trouble {
  text: string;
  /** The error's own words, where `text` is in their place. */
  detail?: string;
  /** It is over once the provider has answered again. */
  passes?: boolean;
  /** A reload ends it, which is for the user to choose. */
  asksForTrust?: boolean;
}

const UNREACHABLE = "The provider cannot be reached just now. Check your connection, or try again in a moment.";
const BUSY = "The provider is busy, or partly down. Try again in a moment.";
const PASSING = new Map([
  ["gateway_unreachable", UNREACHABLE],
  ["load_failed", "A part of this page could not be downloaded. Check your connection."],
  ["wallet_busy", "Your money is held by answers that are still running. Try again when one has ended."],
  ...["overloaded", "rate_limited", "shard_unavailable", "root_unknown", "stale_root", "generation_ended", "unknown_key", "ticket_barred", "in_progress"].map(
    (code): [string, string] => [code, BUSY],
  ),
]);
const LASTING = new Map([
  ["answer_lost", "The rest of this answer is lost. You can ask again, as a new question."],
  ["backend_failed", "The provider's model failed to answer. Try again."],
  ["insufficient_funds", "Your balance does not cover an answer of this length."],
  ["too_large", "This conversation is too long to send. Start a new chat."],
  ["closed", "The wallet has stopped. Reload this page."],
]);

export function sentence(error: unknown): string {
  const text = error instanceof Error ? error.message : String(error);
  return text.charAt(0).toUpperCase() + text.slice(1);
}

/** Whether the same request will get the answer that this error has lost, at no further charge. */
export function canBeCollected(error: unknown): boolean {
  return (Object(error) as { code?: string }).code === "answer_lost" && sentence(error).includes("will collect its answer");
}

export function explain(error: unknown): Trouble {
  const { code = "" } = Object(error) as { code?: string };
  const detail = sentence(error).replace(/^Quietmeter wallet: /, "");
  const [passing, lasting] = [PASSING.get(code), LASTING.get(code)];
  if (passing) return { text: passing, passes: true };
  if (lasting) return { text: lasting };
  if (code === "price_rise") return { text: sentence(withoutCommands(detail)) };
  if (code === "provider_inconsistent") return distrust(error, detail);
  if (code === "wallet_failed") return failure(detail);
  return { text: sentence(detail) };
}

function distrust(error: unknown, detail: string): Trouble {
  if (error instanceof Refused && error.status === 503) {
    const text = "The provider has changed its key unusually often. Restarts do that, but so would an attempt to tell users apart. Messages are held back for up to an hour.";
    return { text, asksForTrust: true };
  }
  if (error instanceof Refused && error.isRetryable) return { text: "The provider's records are behind what it has shown before. Try again later.", passes: true };
  const text = "The provider has shown records that do not fit each other, which could single you out, so nothing was sent. Your money is safe.";
  return { text, detail: withoutCommands(detail) };
}

function failure(detail: string): Trouble {
  if (/cannot (write|read)|Quota/i.test(detail)) {
    return { text: "This browser cannot save the wallet just now. Free some space on this device, and try again. Your money is safe.", detail };
  }
  if (/is damaged/.test(detail)) return { text: "The wallet in this browser is damaged. Remove it, and your 24 words bring its money back." };
  if (/proof could not be made/.test(detail)) return { text: "The payment could not be prepared. Check your connection, and try again.", passes: true };
  if (/panicked|unreachable|RuntimeError/.test(detail)) {
    console.error(detail);
    return { text: "The wallet has met a fault of its own, and stopped. Your money is safe. Reload this page." };
  }
  return { text: "The wallet could not do that. Your money is safe.", detail: withoutCommands(detail) };
}

function withoutCommands(text: string): string {
  return text.split(/(?<=\.) /).filter((part) => !/`(quietmeter|--)/.test(part)).join(" ");
}
