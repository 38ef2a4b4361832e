// One screen of the source's page, in a document of its own that was never navigated to.
//
// So it makes no entry in the browser's history. Its scripts are those of `source serve`, and get
// stand-ins for the three things by which they would reach a server. Its policy allows no request.

import type { Arrival, Link } from "./link";
import type { Asked, Settings } from "./messages";
import { sheet } from "./sheet";

const POLICY = "default-src 'none'; script-src blob:; img-src data:";

/** What `session.js` defines on a screen for someone who is signed in. */
interface Session {
  ended: boolean;
  mayLeave(form: null): Promise<boolean>;
}

/** What a screen does to its frame. */
export interface Frame {
  link: Link;
  go(address: string, method?: string, body?: Asked["body"]): void;
  close(): void;
}

/** A screen with all that it names, so that it can be shown in one step. */
export interface Parts {
  target: string;
  root: HTMLElement;
  styles: string[];
  scripts: string[];
}

const text = ({ body }: Arrival): string => new TextDecoder().decode(body);

export async function gather(link: Link, page: Arrival): Promise<Parts> {
  const root = new DOMParser().parseFromString(text(page), "text/html").documentElement;
  root.querySelectorAll("noscript, link[rel=icon]").forEach((unused) => unused.remove());
  // A frame of another origin may not take the focus by this attribute.
  for (const first of root.querySelectorAll("[autofocus]")) {
    first.removeAttribute("autofocus");
    first.setAttribute("data-autofocus", "");
  }
  const texts = (tag: string, attribute: string): Promise<string[]> =>
    Promise.all([...root.querySelectorAll(tag)].map((one) => (one.remove(), link.ask(one.getAttribute(attribute)!).then(text))));
  const pictures = [...root.querySelectorAll("img")].map(async (picture) => {
    const { headers, body } = await link.ask(picture.getAttribute("src")!);
    const letters = Array.from(body, (byte) => String.fromCharCode(byte)).join("");
    picture.src = `data:${headers["content-type"]?.split(";")[0]};base64,${btoa(letters)}`;
  });
  const [styles, scripts] = await Promise.all([texts("link", "href"), texts("script", "src"), ...pictures]);
  return { target: page.target, root, styles, scripts };
}

export class Screen {
  private readonly element = Object.assign(document.createElement("iframe"), { title: "Lanternwire" });
  private readonly page: Document;
  private session?: Session;

  constructor(place: ShadowRoot, private readonly parts: Parts, style: Settings["style"], private readonly frame: Frame) {
    place.append(this.element);
    const view = this.element.contentWindow as Window & typeof globalThis;
    this.page = view.document;
    this.page.write(`<!doctype html><meta http-equiv="Content-Security-Policy" content="${POLICY}">`);
    this.page.close();
    this.page.documentElement.replaceWith(parts.root);
    this.page.adoptedStyleSheets = parts.styles.map((css) => sheet(view, css));
    Object.entries(style ?? {}).forEach(([name, value]) => parts.root.style.setProperty(name, value));
    view.addEventListener("click", (event) => this.click(event));
    view.addEventListener("submit", (event) => this.submit(event));
    view.addEventListener("keydown", ({ key, isComposing }) => key === "Escape" && !isComposing && frame.close(), true);
    this.runScripts();
  }

  get isSignedIn(): boolean {
    return this.session?.ended === false;
  }

  /** Where the screen asks, or else on its heading, which a screen reader then reads out. */
  focus(): void {
    const heading = this.page.querySelector("h1");
    heading?.setAttribute("tabindex", "-1");
    this.element.contentWindow?.focus();
    (this.page.querySelector<HTMLElement>("[data-autofocus]") ?? heading)?.focus();
  }

  /** Presses Lock, which hands in any draft, or else drops what was typed. */
  lock(): void {
    if (this.session?.ended) return;
    const button = this.page.querySelector<HTMLElement>("[data-lock]");
    if (button && this.session) button.click();
    else this.frame.go(button ? "./lock" : "./", button ? "POST" : "GET");
  }

  remove(): void {
    this.element.remove();
  }

  private runScripts(): void {
    const { frame, parts } = this;
    const standIns = {
      fetch: (address: string, request?: RequestInit): Promise<Response> => this.fetch(address, request),
      location: { href: parts.target, replace: (to: string): void => frame.go(to), reload: (): void => frame.go(parts.target) },
      navigator: { sendBeacon: (address: string): void => void this.fetch(address, { method: "POST" }) },
    };
    Object.assign(this.element, { standIns, began: (session?: Session) => (this.session = session) });
    const code = `"use strict"; { const { fetch, location, navigator } = frameElement.standIns;
      ${parts.scripts.join("\n")}
      frameElement.began(typeof session === "object" ? session : undefined); }`;
    const script = this.page.createElement("script");
    script.src = URL.createObjectURL(new Blob([code], { type: "text/javascript" }));
    this.page.head.append(script);
    URL.revokeObjectURL(script.src);
  }

  private async fetch(address: string, { method, body, redirect }: RequestInit = {}): Promise<Response> {
    const answer = await this.frame.link.ask(address, method, body?.toString(), redirect !== "manual");
    // No other program can take this page's place, as one can take a port.
    const headers = { ...answer.headers, "x-launch": "" };
    const response = new Response(answer.body.length ? answer.body : null, { status: answer.status, headers });
    const type = answer.headers.location ? "opaqueredirect" : "basic";
    return Object.defineProperties(response, { redirected: { value: answer.redirected }, type: { value: type } });
  }

  private async click(event: MouseEvent): Promise<void> {
    const target = event.target as Element;
    if (target.closest("#close")) return this.frame.close();
    const address = target.closest("a[href]")?.getAttribute("href");
    if (!address || event.defaultPrevented) return;
    event.preventDefault();
    if (await (this.session?.mayLeave(null) ?? true)) this.frame.go(address);
  }

  private submit(event: SubmitEvent): void {
    if (event.defaultPrevented) return;
    event.preventDefault();
    const [form, button] = [event.target as HTMLFormElement, event.submitter];
    const fields = [...new FormData(form, button)];
    const address = button?.getAttribute("formaction") ?? form.getAttribute("action") ?? this.parts.target;
    const body = form.enctype === "multipart/form-data" ? fields : `${new URLSearchParams(fields as string[][])}`;
    this.frame.go(address, form.method, body);
  }
}
