// The frame that every page of a site has, on an origin of its own.
//
// It draws the lock screen for every reader. Being opened changes only where the focus is.

import { download, standForElection } from "./election";
import { Link } from "./link";
import type { Asked, Settings } from "./messages";
import { type Frame, Screen, gather } from "./screen";
import { sheet } from "./sheet";

/** For when the phone, which has the catalogues, isn't running: starting, failed, and a way out. */
const WORDS: Record<string, [string, string, string]> = {
  en: ["Starting…", "The tip line can't run here. This browser may block this site's storage, or have no room left.", "Close"],
  es: ["Iniciando…", "El buzón no puede funcionar aquí. Puede que este navegador bloquee el almacenamiento de este sitio o no tenga espacio.", "Cerrar"],
  fr: ["Démarrage…", "Ce service ne peut pas fonctionner ici. Ce navigateur bloque peut-être le stockage de ce site, ou manque de place.", "Fermer"],
  ru: ["Запуск…", "Здесь это не работает. Возможно, браузер блокирует хранилище этого сайта или в нём нет места.", "Закрыть"],
  ar: ["جارٍ البدء…", "لا يمكن تشغيل هذه الخدمة هنا. قد يحظر هذا المتصفح تخزين هذا الموقع، أو لم تبقَ فيه مساحة.", "إغلاق"],
};

const STYLE = `
  :host { margin: 0; background: Canvas; font: 15px/1.5 system-ui, sans-serif; }
  iframe { position: fixed; inset: 0; width: 100%; height: 100%; border: 0; }
  div { padding: 30dvh 16px 0; text-align: center; }
  div:has(~ iframe) { display: none; }
  button { min-height: 44px; padding: 0 1em; font: inherit; }`;

// The site's page can count and compare a frame's frames, but not those in a shadow tree.
const place = document.body.attachShadow({ mode: "open" });
place.adoptedStyleSheets = [sheet(window, STYLE)];

const lang = navigator.languages.map((tag) => tag.split("-")[0]!).find((tag) => tag in WORDS) ?? "en";
const [starting, failed, leave] = WORDS[lang]!;
const notice = Object.assign(document.createElement("p"), { role: "status", textContent: starting });
const box = Object.assign(document.createElement("div"), { lang, dir: "auto" });
box.append(notice, Object.assign(document.createElement("button"), { textContent: leave, onclick: close }));
place.append(box);

const settings: Promise<Settings> = download("settings.json").then((file) => file.json());
let screen: Screen | null = null, isOpen = parent === window, journeys = 0;

function close(): void {
  if (parent === window) screen?.lock();
  else parent.postMessage("close", "*");
}

function fail(): void {
  screen?.remove();
  [screen, notice.textContent] = [null, failed];
}

/** As in a browser, a later journey takes an earlier one's place, and an answer with no content ends none. */
async function go(address: string, method?: string, body?: Asked["body"]): Promise<void> {
  const journey = ++journeys;
  // A worker's start or failure follows any request that it has dropped.
  const page = await frame.link.ask(address, method, body).catch(() => null);
  if (!page || page.status === 204 || journey !== journeys) return;
  const [parts, { style }] = await Promise.all([gather(frame.link, page).catch(() => null), settings]);
  if (!parts || journey !== journeys) return;
  const last = screen;
  screen = new Screen(place, parts, style, frame);
  if (isOpen) screen.focus();
  last?.remove();
  const again = Number(page.headers.refresh);
  if (again) setTimeout(() => journey === journeys && go(page.target), again * 1000);
}

const frame: Frame = { link: new Link((works) => (works ? go("./") : fail())), go, close };

addEventListener("message", ({ source, data }) => {
  if (source !== parent || data !== (isOpen ? "close" : "open")) return;
  isOpen = !isOpen;
  if (isOpen) go("./");
  else screen?.lock();
});
addEventListener("keydown", ({ key }) => key === "Escape" && close());
// Another tab may have the worker, which outlives this one.
addEventListener("pagehide", () => {
  if (screen?.isSignedIn) frame.link.ask("./lock", "POST").catch(() => null);
  screen?.remove();
  screen = null;
});
addEventListener("pageshow", ({ persisted }) => persisted && go("./"));

standForElection(settings);
