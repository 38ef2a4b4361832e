// The host of the Rust driver in crates/apps/source/src/worker: its timer, its calls and its storage.

import * as rust from "phone";

import { MISSED_PULSES, PHONE, PULSE_MS, TABS } from "./messages";
import type { Answer, Asked, Bytes, Life, Slow, Task, ToPhone, ToTab, ToTabs } from "./messages";
import { Storage } from "./storage";

const LONGEST_TIMER_MS = 2 ** 31 - 1;

/** A request has no cookie, referrer or header of ours, so it needs no preflight. */
const PLAIN: RequestInit = { credentials: "omit", referrerPolicy: "no-referrer", cache: "no-store", redirect: "error" };

/** Runs the phone until the worker ends. Its frame hears of any error, and starts another. */
async function live(program: WebAssembly.Module, { script, genesis, settings }: Life): Promise<void> {
  const launch = crypto.randomUUID();
  const [storage, blocks] = await Storage.open(launch);
  const calls = new Map<number, AbortController>();

  // Rust calls these, so none may call it back before it returns.
  const host = {
    store: (file: string, index: number, bytes?: Bytes): void => storage.change({ file, index, bytes }),
    call(serial: number, site: string, path: string, body?: Bytes): void {
      const control = new AbortController();
      const url = (settings.gateways?.[site]?.replace(/\/$/, "") ?? site) + path;
      calls.set(serial, control);
      storage.onceStored(() => call(serial, url, { ...PLAIN, method: body ? "POST" : "GET", body, signal: control.signal }));
    },
    hangUp(serial: number): void {
      calls.get(serial)?.abort();
      calls.delete(serial);
    },
    delegate(slow: Slow, input: Bytes): Promise<Bytes> {
      const [helper, copy] = [new Worker(script), input.slice()];
      helper.postMessage({ program, slow, input: copy } satisfies Task, [copy.buffer]);
      return new Promise<Bytes>((resolve, reject) => {
        helper.onmessage = ({ data }) => (data instanceof Uint8Array ? resolve(data as Bytes) : reject(data));
        helper.onerror = (event) => (event.preventDefault(), reject(null));
      }).finally(() => (helper.terminate(), turnIn(0)));
    },
  };
  Object.assign(globalThis, { host });

  const files = new rust.Files();
  for (const { file, index, bytes } of blocks.splice(0)) files.load(file, index, bytes);
  const phone = new rust.Phone(genesis, files);

  // A timer that is set from a timer waits for at least 4 ms, and a message doesn't.
  const soon = new MessageChannel();
  let timer: number | undefined, isDue = false;
  function turnIn(ms: number): void {
    clearTimeout(timer);
    if (ms > 1) timer = setTimeout(turn, Math.min(Math.ceil(ms), LONGEST_TIMER_MS));
    else if (!isDue) soon.port2.postMessage((isDue = true));
  }
  function turn(): void {
    turnIn(phone.turn());
    storage.flush().catch(reportError);
  }
  soon.port1.onmessage = () => ((isDue = false), turn());

  async function call(serial: number, url: string, request: RequestInit): Promise<void> {
    const response = await fetch(url, request).catch(() => null);
    if (response) phone.hearHead(serial, response.status, response.headers.get("content-type") ?? "");
    const body = response?.body?.getReader();
    for (let part; (part = (await body?.read().catch(() => null))?.value); turnIn(0)) phone.hear(serial, part);
    calls.delete(serial);
    phone.hearEnd(serial);
    turnIn(0);
  }

  async function serve({ method, target, headers, body }: Asked): Promise<Answer> {
    const form = new FormData();
    if (typeof body !== "string") body.forEach(([name, value]) => form.append(name, value));
    const encoded = new Response(typeof body === "string" ? body : form);
    const fields = Object.entries({ "content-type": encoded.headers.get("content-type") ?? "", ...headers });
    // A file that can't be read is answered as one that is no picture.
    const bytes = new Uint8Array(await encoded.arrayBuffer().catch(() => new ArrayBuffer(0)));
    turnIn(0);
    const reply = await phone.serve(method, target, fields.flat(), bytes);
    const answer: Answer = { status: reply.status, headers: {}, body: reply.body as Bytes };
    reply.headers.forEach((value, at, all) => at % 2 && (answer.headers[all[at - 1]!] = value));
    reply.free();
    // The turn stores what the request has changed, before its answer leaves.
    turn();
    return answer;
  }

  // The phone is on screen while any of its tabs is in sight, whatever that tab shows.
  const inSight = new Map<string, number>();
  let isShown = false;
  function see(tab: string, isInSight: boolean): void {
    clearTimeout(inSight.get(tab));
    if (isInSight) inSight.set(tab, setTimeout(see, MISSED_PULSES * PULSE_MS, tab, false));
    else inSight.delete(tab);
    if (isShown === inSight.size > 0) return;
    isShown = !isShown;
    isShown ? phone.show() : phone.hide();
    turnIn(0);
  }

  const tabs = new BroadcastChannel(TABS);
  const announce = (): void => tabs.postMessage({ launch } satisfies ToTabs);
  new BroadcastChannel(PHONE).onmessage = async ({ data }: MessageEvent<ToPhone>) => {
    if ("inSight" in data) return see(data.tab, data.inSight), announce();
    const answer = await serve(data.asked);
    storage.onceStored(() => {
      const tab = new BroadcastChannel(data.tab);
      tab.postMessage({ id: data.id, answer } satisfies ToTab);
      tab.close();
    });
    await storage.flush();
  };
  for (const change of ["online", "offline"]) {
    addEventListener(change, () => (phone.changeNetwork(navigator.onLine), turnIn(0)));
  }
  turn();
  announce();
}

onmessage = ({ data }: MessageEvent<Task>) => {
  rust.initSync({ module: data.program });
  if (!("slow" in data)) return void live(data.program, data);
  try {
    postMessage(rust[data.slow](data.input) ?? null);
  } catch (why) {
    postMessage(typeof why === "string" ? why : null);
  }
};
onunhandledrejection = ({ reason }) => reportError(reason);
