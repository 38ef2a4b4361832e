// What a site's frames and their one worker say to each other. Only this origin can hear it.

export type Bytes = Uint8Array<ArrayBuffer>;

/** `settings.json`. */
export interface Settings {
  /** For a gateway's URL, another by which browsers reach it. */
  gateways?: Record<string, string>;
  /** CSS properties for the screens' root. */
  style?: Record<string, string>;
}

/** A request for the source's page. A list of fields is sent as `multipart/form-data`. */
export interface Asked {
  method: string;
  target: string;
  headers: Record<string, string>;
  body: string | [string, FormDataEntryValue][];
}

export interface Answer {
  status: number;
  headers: Record<string, string>;
  body: Bytes;
}

/** The worker listens here. */
export const PHONE = "phone";
export type ToPhone = { tab: string } & ({ inSight: boolean } | { id: number; asked: Asked });

/** Every frame listens here. `launch` names a worker that is ready. */
export const TABS = "tabs";
export type ToTabs = { launch: string } | "failed" | "who holds it?" | "I do";

/** Each frame also listens on a channel that is named after it. */
export type ToTab = { id: number; answer: Answer };

/** How often a tab that is in sight says so, and after how many silent turns it is taken to be gone. */
export const PULSE_MS = 1000;
export const MISSED_PULSES = 5;

/** A worker's first message makes it the phone, or has it do one slow piece of the phone's work. */
export type Task = { program: WebAssembly.Module } & (Life | { slow: Slow; input: Bytes });
export type Life = { script: string; genesis: Bytes; settings: Settings };
export type Slow = "deriveKey" | "preparePicture";
