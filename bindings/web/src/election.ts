// Which of a site's tabs runs the phone: the one that has had the lock for longest.
//
// Nothing here knows whether the screens are open, so a source's tabs behave as a reader's do.

import { MISSED_PULSES, PULSE_MS, TABS } from "./messages";
import type { Life, Settings, Task, ToTabs } from "./messages";

/** The build fills these in: the worker's script, and the name and digest of its WebAssembly. */
declare const WORKER: string, PROGRAM: string, PROGRAM_INTEGRITY: string;

const LOCK = "phone";
const RETRY_MS = 30_000;

export async function download(file: string, integrity?: string): Promise<Response> {
  const response = await fetch(file, { integrity, credentials: "omit" });
  if (!response.ok) throw new Error(`${response.url} gives status ${response.status}`);
  return response;
}

async function load(settings: Promise<Settings>): Promise<Task & Life> {
  const bytes = async (...what: [string, string?]): Promise<ArrayBuffer> => (await download(...what)).arrayBuffer();
  const [code, genesis] = await Promise.all([bytes(PROGRAM, PROGRAM_INTEGRITY), bytes("genesis.bin")]);
  // A worker that starts from a blob makes no request, so the ones that do slow work show nothing.
  const script = URL.createObjectURL(new Blob([WORKER], { type: "text/javascript" }));
  return { program: await WebAssembly.compile(code), script, genesis: new Uint8Array(genesis), settings: await settings };
}

export function standForElection(settings: Promise<Settings>): void {
  const tabs = new BroadcastChannel(TABS);
  const tell = (word: ToTabs): void => tabs.postMessage(word);
  let loaded: (Task & Life) | undefined;
  let candidacy = new AbortController(), holds = false, unanswered = 0;

  /** Ends with the candidacy, or fails. */
  async function run(signal: AbortSignal): Promise<void> {
    loaded ??= await load(settings);
    if (signal.aborted) return;
    const worker = new Worker(loaded.script);
    worker.postMessage(loaded);
    await new Promise<void>((resolve, reject) => {
      worker.onerror = (event) => (event.preventDefault(), reject(event.message));
      signal.onabort = () => (worker.terminate(), resolve());
    }).finally(() => worker.terminate());
  }

  async function hold(signal: AbortSignal): Promise<void> {
    holds = true;
    while (!signal.aborted) {
      await run(signal).catch((why) => {
        console.error("Lanternwire can't run:", why);
        tell("failed");
        return new Promise((resume) => setTimeout((signal.onabort = resume), RETRY_MS));
      });
    }
  }

  function withdraw(): void {
    candidacy.abort();
    [holds, unanswered] = [false, 0];
  }

  function stand(steal = false): void {
    withdraw();
    const { signal } = (candidacy = new AbortController());
    navigator.locks.request(LOCK, steal ? { steal } : { signal }, () => hold(signal)).catch((why: DOMException) => {
      if (why.name !== "AbortError") tell("failed");
      else if (!signal.aborted) stand();
    });
  }

  // A phone's browser freezes a tab that is out of sight, lock and all.
  tabs.onmessage = ({ data }: MessageEvent<ToTabs>) => {
    if (data === "who holds it?" && holds) tell("I do");
    if (data === "I do") unanswered = 0;
  };
  setInterval(() => {
    if (holds || document.hidden) unanswered = 0;
    else if (unanswered++ < MISSED_PULSES) tell("who holds it?");
    else stand(true);
  }, PULSE_MS);

  addEventListener("pagehide", withdraw);
  addEventListener("pageshow", ({ persisted }) => persisted && stand());
  stand();
}
