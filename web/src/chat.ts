// The conversation. Each tab has its own, which outlasts a reload and goes when the tab is closed.

import { ask, type Message, type Order, readAnswer } from "./ask.js";
import { askAboutPrices } from "./consent.js";
import { button, byId, make, onPress, pause, report, tell, withdrawReport } from "./dom.js";
import { dollars, type Model, type Wallet } from "./quietmeter/browser.js";
import type { Site } from "./site.js";
import { canBeCollected, explain, Refused, type Trouble } from "./trouble.js";

/** Presses that follow each other so closely are one. Taps and keys have no count, as clicks do. */
const DOUBLE_PRESS_MS = 500;
/** A page that was reloaded has let go of its answer by then. */
const HANDOVER_MS = 3000;
/** After so long with no text, the user hears that the page is still waiting. */
const SILENCE_MS = 8000;
const SILENCE = "Nothing is arriving. The model may be slow, or the connection down. This page keeps trying, and the answer goes on if it can.";
const OUT_OF_REACH = "The provider cannot be reached just now. This page keeps trying, and you pay for this answer only once.";
const CUT_SHORT = "a reload cut this answer short.";
const TRY_AGAIN_MS = 3000;
/** A lost answer is asked for again within this time, at random. Answers that came back together would be linked. */
const COLLECT_MS = 8000;
/** The wallet remembers a call for ten minutes once its page has gone, and a lost answer for a day. Later, asking would pay again. */
const [ORPHAN_MS, LOST_MS] = [9 * 60_000, 23 * 3_600_000];
const REFUND_TRIES = 40;

interface Turn extends Message {
  isRunning?: boolean;
  /** The name of a lock that is held while it runs. A duplicated tab has a copy of the turn, and must leave it alone. */
  lock?: string;
  /** With which a running answer is fetched again after a reload. */
  bookmark?: string | undefined;
  wasResumed?: boolean;
  order?: Order;
  /** The wallet has given it up for now, and the same order collects it. */
  isLost?: boolean;
  /** It was stopped or lost before its reply began, so no receipt will come. */
  mayHaveCost?: boolean;
  /** Nano-dollars. */
  cost?: number | undefined;
  problem?: string | undefined;
  trouble?: Trouble;
  /** By `Date.now()`. */
  askedAt?: number;
  code?: string | undefined;
}

/** Takes the lock of an answer, and returns what frees it. */
function claim(answer: Turn): Promise<() => void> {
  const name = (answer.lock ??= crypto.randomUUID());
  const options = answer.wasResumed ? { signal: AbortSignal.timeout(HANDOVER_MS) } : {};
  return new Promise((taken, reject) => {
    const held = navigator.locks.request(name, options, () => new Promise<void>((free) => taken(free)));
    held.catch(() => reject(new Error("this answer goes on in the tab that asked for it.")));
  });
}

export class Chat {
  readonly #wallet: Wallet;
  readonly #key: string;
  readonly #list = byId("turns");
  readonly #prompt = byId<HTMLTextAreaElement>("prompt");
  readonly #choice = byId<HTMLSelectElement>("model");
  readonly #length = byId<HTMLSelectElement>("length");
  readonly #questions = new WeakMap<Turn, HTMLElement>();
  #turns: Turn[];
  /** What "New chat" has put away, until the next message is sent. */
  #lastChat: Turn[] = [];
  #models: Model[] = [];
  #running: AbortController | undefined;

  constructor(wallet: Wallet, site: Site) {
    this.#wallet = wallet;
    this.#key = `${site.storage}/chat`;
    this.#turns = JSON.parse(sessionStorage.getItem(this.#key) ?? "[]") as Turn[];
    this.#prompt.value ||= sessionStorage.getItem(`${this.#key}/draft`) ?? "";
    sessionStorage.removeItem(`${this.#key}/draft`);
    this.#draw();
    const cut = this.#turns.find((turn) => turn.isRunning);
    if (cut) this.#resume(cut).catch(report);
    let pressedAt = -Infinity;
    this.#prompt.oninput = (): void => void (pressedAt = -Infinity);
    byId("composer").onsubmit = (event): void => {
      event.preventDefault();
      const isRepeated = event.timeStamp - pressedAt < DOUBLE_PRESS_MS;
      pressedAt = event.timeStamp;
      if (isRepeated) return;
      if (this.#running) this.#running.abort();
      else this.#send().catch(report);
    };
    this.#prompt.onkeydown = (event): void => {
      if (event.key === "Escape") this.#running?.abort();
      if (event.key !== "Enter" || event.shiftKey || event.isComposing) return;
      event.preventDefault();
      if (!this.#running && !event.repeat) this.#send().catch(report);
    };
    this.#length.value = this.#recall("length") ?? this.#length.value;
    this.#length.onchange = (): void => this.#remember("length", this.#length.value);
    this.#choice.onchange = (): void => {
      this.#remember("model", this.#choice.value);
      this.#drawRates();
    };
    onPress(byId("new-chat"), () => {
      this.#running?.abort();
      if (this.#turns.length) this.#lastChat = this.#turns;
      this.#turns = [];
      this.#draw();
      this.#prompt.focus();
    });
    onPress(byId("last-chat"), () => {
      [this.#turns, this.#lastChat] = [this.#lastChat, []];
      this.#draw();
      this.#prompt.focus();
    });
    // Unless it has been erased with the wallet.
    addEventListener("pagehide", () => this.#key in sessionStorage && this.#save());
  }

  /** Goes on until it has the models, or the user has left. */
  async show(left: AbortSignal): Promise<void> {
    this.#list.scrollTop = this.#list.scrollHeight;
    this.#prompt.focus();
    for (let tries = 0; !left.aborted; tries++) {
      try {
        await this.loadModels();
        return tries ? withdrawReport() : undefined;
      } catch (error) {
        if (!explain(error).passes) throw error;
        if (!tries && !left.aborted) report(error);
        await pause(TRY_AGAIN_MS);
      }
    }
  }

  async loadModels(): Promise<void> {
    this.#models = await this.#wallet.models();
    const names = this.#models.map(({ name }) => name);
    const chosen = this.#choice.options.length ? this.#choice.value : (this.#recall("model") ?? names[0]);
    const options = names.map((name) => new Option(name, name, false, name === chosen));
    // Another may be dearer, so only the user replaces a model that is no longer sold.
    if (names.length && !names.includes(chosen ?? "")) options.unshift(Object.assign(new Option("Choose a model", "", false, true), { disabled: true }));
    this.#choice.replaceChildren(...options);
    this.#drawRates();
  }

  #model(): Model | undefined {
    return this.#models.find(({ name }) => name === this.#choice.value);
  }

  /** This tab's choice, or else the last that any tab has made. */
  #recall(name: string): string | null {
    return sessionStorage.getItem(`${this.#key}/${name}`) ?? localStorage.getItem(`${this.#key}/${name}`);
  }

  #remember(name: string, value: string): void {
    try {
      for (const store of [sessionStorage, localStorage]) store.setItem(`${this.#key}/${name}`, value);
    } catch {
      report(new Error(`the browser has no room to remember this ${name}, so check it after a reload`));
    }
  }

  #drawRates(): void {
    const model = this.#model();
    byId("rates").textContent = model ? `A million tokens cost ${dollars(model.input)} in and ${dollars(model.output)} out` : this.#lackOfAModel();
  }

  #lackOfAModel(): string {
    return this.#models.length ? "Your model is no longer sold. Choose another." : "This provider sells no model to chat with.";
  }

  async #send(): Promise<void> {
    const content = this.#prompt.value.trim();
    if (!content) return;
    const answer: Turn = { role: "assistant", content: "", isRunning: true, askedAt: Date.now() };
    this.#turns.push({ role: "user", content }, answer);
    this.#lastChat = [];
    this.#prompt.value = "";
    await this.#follow(answer, async (signal) => {
      if (!this.#models.length) await this.loadModels();
      const model = this.#model();
      if (!model) throw new Error(this.#lackOfAModel());
      this.#remember("model", model.name);
      answer.order = { model: model.name, tokens: Number(this.#length.value), key: crypto.randomUUID() };
      this.#save();
      return this.#ask(answer, signal);
    });
  }

  #ask(answer: Turn, signal: AbortSignal): Promise<Response> {
    const { order, askedAt = 0, isLost } = answer;
    if (!order || Date.now() - askedAt > (isLost ? LOST_MS : ORPHAN_MS)) throw new Error(isLost ? "the provider was away for too long." : CUT_SHORT);
    const before = this.#turns.slice(0, this.#turns.indexOf(answer));
    // A question that got no answer is left out, since some models need the roles to alternate.
    const answered = before.filter((turn, at) => (turn.role === "user" ? (before[at + 1] ?? turn) : turn).content);
    return ask(this.#wallet, order, answered.map(({ role, content }) => ({ role, content })), signal);
  }

  #resume(answer: Turn): Promise<void> {
    answer.wasResumed = true;
    return this.#follow(answer, async (signal) => {
      if (answer.isLost || !answer.bookmark) return this.#ask(answer, signal);
      return this.#wallet.resume(answer.bookmark, { signal }).catch(() => Promise.reject(new Error(CUT_SHORT)));
    });
  }

  async #follow(answer: Turn, begin: (signal: AbortSignal) => Promise<Response>): Promise<void> {
    const { signal } = (this.#running = new AbortController());
    this.#draw();
    this.#list.scrollTop = this.#list.scrollHeight;
    let reply: Response | undefined;
    let free: (() => void) | undefined;
    let timer: ReturnType<typeof setTimeout> | undefined;
    const say = (text: string): void => this.#keepingTheEndInView(() => (byId("silence").textContent = text));
    const awaitMore = (): void => {
      clearTimeout(timer);
      byId("silence").textContent = "";
      if (answer.isRunning) timer = setTimeout(say, SILENCE_MS, SILENCE);
    };
    const read = async (begun: Promise<Response>): Promise<void> => {
      reply = await begun;
      // It comes from its first byte.
      if (reply.ok) [answer.content, answer.bookmark] = ["", this.#wallet.bookmark(reply)];
      this.#draw();
      answer.problem = await readAnswer(reply, (piece) => {
        awaitMore();
        withdrawReport();
        const text = answer.content ? piece : piece.trimStart();
        answer.content += piece;
        this.#keepingTheEndInView(() => this.#list.querySelector("[aria-busy] .text")?.append(text));
      });
    };
    const collect = async (error: unknown): Promise<boolean> => {
      if (signal.aborted || (!canBeCollected(error) && !(answer.isLost && explain(error).passes))) throw error;
      [answer.isLost, reply] = [true, undefined];
      this.#save();
      clearTimeout(timer);
      say(OUT_OF_REACH);
      await Promise.race([pause(COLLECT_MS * Math.random()), new Promise((stop) => signal.addEventListener("abort", stop, { once: true }))]);
      signal.throwIfAborted();
      return false;
    };
    awaitMore();
    try {
      free = await claim(answer);
      let begun = begin(signal);
      while (!(await read(begun).then(() => true, collect))) begun = this.#ask(answer, signal);
    } catch (error) {
      answer.code = error instanceof Refused ? error.code : undefined;
      if (signal.aborted) answer.problem = "Stopped.";
      else answer.trouble = explain(error);
      answer.mayHaveCost = (Object(error) as Refused).code === "answer_lost" || (!reply && signal.aborted);
    }
    free?.();
    [answer.isRunning, this.#running] = [false, undefined];
    awaitMore();
    if (!answer.content) this.#prompt.value ||= this.#turns[this.#turns.indexOf(answer) - 1]?.content ?? "";
    this.#draw();
    if (answer.code === "price_rise") this.#questions.set(answer, await askAboutPrices(this.#wallet, () => this.#afterConsent(answer)));
    // A call that was refused unpaid has no receipt.
    const receipt = reply && (await this.#wallet.receipt(reply).catch(() => undefined));
    answer.cost = receipt?.charge ?? (reply && answer.wasResumed ? await this.#costInHistory(answer).catch(() => undefined) : undefined);
    this.#draw();
    // With no provider, the answer has said so.
    if (reply) await this.loadModels().catch(() => {});
  }

  /** A resumed answer has no receipt. Its cost is known if it is the only call since it was asked for. */
  async #costInHistory({ askedAt = 0 }: Turn): Promise<number | undefined> {
    await this.#wallet.balance();
    for (let tries = 0; tries < REFUND_TRIES; tries++) {
      if ((await this.#wallet.knownBalance()).pending === 0) {
        const calls = (await this.#wallet.history()).filter(({ kind, at }) => kind === "call" && at >= askedAt);
        return calls.length === 1 ? calls[0]?.amount : undefined;
      }
      await pause(TRY_AGAIN_MS);
    }
    return undefined;
  }

  /** It must not throw, or a call would be left half begun or half read. */
  #save(): void {
    try {
      sessionStorage.setItem(this.#key, JSON.stringify(this.#turns));
    } catch {
      report(new Error("the browser has no room for this conversation, so a reload would lose its end"));
    }
  }

  #draw(): void {
    this.#keepingTheEndInView(() => this.#list.replaceChildren(...this.#turns.map((turn) => this.#item(turn))));
    byId("send").textContent = this.#running ? "Stop" : "Send";
    byId("last-chat").hidden = !this.#lastChat.length;
    this.#save();
  }

  #keepingTheEndInView(change: () => void): void {
    const list = this.#list;
    const wasAtEnd = list.scrollHeight - list.scrollTop - list.clientHeight < 40;
    change();
    if (wasAtEnd) list.scrollTop = list.scrollHeight;
  }

  #item(turn: Turn): HTMLElement {
    const item = make("li", turn.role, make("div", "text", turn.content.trimStart()));
    if (turn.isRunning) item.ariaBusy = "true";
    const trouble = turn.trouble ?? (turn.problem && { text: turn.problem });
    if (trouble) item.append(make("div", "problem", ...tell(trouble)));
    if (turn.code === "insufficient_funds") item.append(Object.assign(make("a", "button", "Pay in"), { href: "#pay-in" }));
    if (turn.trouble?.asksForTrust && turn === this.#turns.at(-1)) item.append(button("Trust the provider and go on now", () => this.#trust()));
    item.append(this.#questions.get(turn) ?? "");
    if (turn.cost !== undefined) item.append(make("small", "cost", `Cost ${dollars(turn.cost)}`));
    else if (turn.wasResumed && !turn.isRunning) item.append(make("small", "cost", "History has its cost"));
    else if (turn.mayHaveCost) item.append(make("small", "cost", "History has its cost, if it ran"));
    return item;
  }

  /** A wallet that is opened anew has seen no change of key. The question goes back into the field. */
  #trust(): void {
    const [question] = this.#turns.splice(-2);
    sessionStorage.setItem(`${this.#key}/draft`, question?.content ?? "");
    this.#save();
    location.reload();
  }

  async #afterConsent(turn: Turn): Promise<void> {
    await this.loadModels();
    this.#questions.delete(turn);
    byId("rises").hidden = true;
    this.#draw();
    this.#prompt.focus();
  }
}
