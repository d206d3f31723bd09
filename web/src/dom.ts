// The page's elements. Text is only ever set as text.

import { explain, type Trouble } from "./trouble.js";

export function byId<T extends HTMLElement = HTMLElement>(id: string): T {
  return document.getElementById(id) as T;
}

export function make<K extends keyof HTMLElementTagNameMap>(
  tag: K,
  className: string,
  ...children: (Node | string)[]
): HTMLElementTagNameMap[K] {
  const element = document.createElement(tag);
  if (className) element.className = className;
  element.append(...children);
  return element;
}

/** Shows one section, and moves the keyboard to its heading. */
export function showPage(name: string): void {
  for (const section of document.querySelectorAll("section")) {
    section.hidden = section.dataset["page"] !== name;
    if (!section.hidden) section.querySelector("h1")?.focus();
  }
  for (const link of byId("pages").querySelectorAll("a")) link.ariaCurrent = link.hash === `#${name}` ? "page" : null;
  byId("trouble").hidden = true;
}

export function tell({ text, detail }: Trouble): (Node | string)[] {
  return detail ? [text, make("small", "", `Details: ${detail}`)] : [text];
}

let reported: Trouble | undefined;

export function report(error: unknown): void {
  reported = explain(error);
  byId("trouble-text").replaceChildren(...tell(reported));
  byId("trouble").hidden = false;
}

/** The provider has answered, so a report that it does not is out of date. */
export function withdrawReport(): void {
  if (reported?.passes) byId("trouble").hidden = true;
}

export const pause = (ms: number): Promise<void> => new Promise((resolve) => setTimeout(resolve, ms));

/** The first click of a double click can put another button, or another meaning, under the second. So can a held key. */
export function ignoreSecondClicks(): void {
  const ignore = (event: MouseEvent): void => {
    if (event.detail < 2 || !(event.target as Element).closest("button, .button")) return;
    event.preventDefault();
    event.stopPropagation();
  };
  addEventListener("click", ignore, { capture: true });
  addEventListener("keydown", (event) => {
    if (event.repeat && event.key === "Enter" && (event.target as Element).closest("button, .button")) event.preventDefault();
  });
}

/** Has a button do `work`, one press at a time, and reports a failure. The button keeps the keyboard meanwhile. */
export function onPress(button: HTMLElement, work: () => unknown): void {
  button.onclick = async (event): Promise<void> => {
    event.preventDefault();
    if (button.ariaDisabled) return;
    button.ariaDisabled = "true";
    byId("trouble").hidden = true;
    try {
      await work();
    } catch (error) {
      report(error);
    } finally {
      button.ariaDisabled = null;
    }
  };
}

export function button(label: string, work: () => unknown): HTMLButtonElement {
  const made = make("button", "", label);
  onPress(made, work);
  return made;
}
