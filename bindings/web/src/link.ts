// A frame's way to the source's page in the worker, whichever tab has that. It does what a browser
// does for `source serve`: it keeps the session's cookie, in memory, and follows redirects.

import { PHONE, PULSE_MS, TABS } from "./messages";
import type { Answer, Asked, ToPhone, ToTab, ToTabs } from "./messages";

/** An answer, with the address that gave it. */
export type Arrival = Answer & { target: string; redirected: boolean };

export class Link {
  private readonly tab = crypto.randomUUID();
  private readonly phone = new BroadcastChannel(PHONE);
  /** What takes each open request's answer, or `null` if its worker has gone. */
  private readonly open = new Map<number, (answer: Answer | null) => void>();
  private unsent: ToPhone[] = [];
  private launch: string | null = null;
  private cookie = "";
  private count = 0;

  /** `changed` is told when a worker has started or failed. Either way every session has ended. */
  constructor(changed: (works: boolean) => void) {
    new BroadcastChannel(this.tab).onmessage = ({ data }: MessageEvent<ToTab>) => this.open.get(data.id)?.(data.answer);
    new BroadcastChannel(TABS).onmessage = ({ data }: MessageEvent<ToTabs>) => {
      const launch = typeof data === "object" ? data.launch : null;
      if (launch ? launch === this.launch : data !== "failed") return;
      if (this.launch) this.open.forEach((take) => take(null));
      this.launch = launch;
      if (launch) this.unsent.splice(0).forEach((message) => this.phone.postMessage(message));
      this.pulse();
      changed(launch !== null);
    };
    setInterval(() => document.hidden || this.pulse(), PULSE_MS);
    document.addEventListener("visibilitychange", () => this.pulse());
    this.pulse();
  }

  /** `address` is like `./thread-1`. */
  async ask(address: string, method = "GET", body: Asked["body"] = "", follows = true): Promise<Arrival> {
    const target = address.replace(/^\./, "");
    const headers: Asked["headers"] = { cookie: this.cookie, "accept-language": navigator.languages.join(",") };
    if (typeof body === "string") headers["content-type"] = "application/x-www-form-urlencoded";
    const id = ++this.count;
    const message: ToPhone = { tab: this.tab, id, asked: { method: method.toUpperCase(), target, headers, body } };
    this.launch ? this.phone.postMessage(message) : this.unsent.push(message);
    const answer = await new Promise<Answer | null>((take) => this.open.set(id, take));
    this.open.delete(id);
    if (!answer) throw new Error("the phone has stopped");
    this.cookie = answer.headers["set-cookie"]?.split(";")[0] ?? this.cookie;
    const { location } = answer.headers;
    return location && follows ? { ...(await this.ask(location)), redirected: true } : { ...answer, target, redirected: false };
  }

  private pulse(): void {
    this.phone.postMessage({ tab: this.tab, inSight: !document.hidden } satisfies ToPhone);
  }
}
