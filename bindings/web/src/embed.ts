// The script on each of a site's pages. It puts the frame there, and defines the element that shows it.
//
// It has no secret, since the page's other scripts can reach all that it has. The frame is the same
// size whatever it shows, and tells the page only that it wants to be closed.

import { sheet } from "./sheet";

const ELEMENT = "lanternwire-tip-line";

const PANEL = `
  dialog {
    width: min(462px, 100vw); max-width: none; height: 100dvh; max-height: none;
    margin: 0; margin-inline-start: auto; padding: 0; border: 0; overflow: hidden;
    box-shadow: 0 0 40px #0006;
  }
  dialog::backdrop { background: #0008; }
  iframe { display: block; width: 100%; height: 100%; border: 0; }`;

// It takes the page's font and colour.
const BUTTON = `
  :host { display: inline-block; }
  button {
    all: unset; box-sizing: border-box; min-height: 44px; padding: 0 1em; cursor: pointer;
    border: 1px solid; border-radius: 4px;
  }
  button:focus-visible { outline: 2px solid; outline-offset: 2px; }`;

function attach(host: HTMLElement, css: string, content: HTMLElement): void {
  const root = host.attachShadow({ mode: "open" });
  root.adoptedStyleSheets = [sheet(window, css)];
  root.append(content);
}

function install(address: URL): void {
  const frame = Object.assign(document.createElement("iframe"), {
    title: "Lanternwire",
    referrerPolicy: "no-referrer",
    src: address.href,
  });
  const dialog = document.createElement("dialog");
  const tell = (): void => frame.contentWindow?.postMessage(dialog.open ? "open" : "close", address.origin);
  dialog.ariaLabel = frame.title;
  dialog.append(frame);
  dialog.addEventListener("close", tell);
  frame.addEventListener("load", tell);
  addEventListener("message", ({ source, data }) => source === frame.contentWindow && data === "close" && dialog.close());
  addEventListener("pagehide", () => dialog.close());

  const panel = document.createElement("lanternwire-panel");
  attach(panel, PANEL, dialog);
  // Outside the body, which some sites replace whole at each link.
  document.documentElement.append(panel);

  customElements.define(ELEMENT, class extends HTMLElement {
    constructor() {
      super();
      const button = Object.assign(document.createElement("button"), { part: "button", ariaHasPopup: "dialog" });
      button.append(Object.assign(document.createElement("slot"), { textContent: "Send us a tip" }));
      button.addEventListener("click", () => {
        dialog.showModal();
        tell();
      });
      attach(this, BUTTON, button);
    }
  });
}

const address = new URL("frame.html", (document.currentScript as HTMLScriptElement).src);
if (address.origin === location.origin) {
  throw new Error("Lanternwire: this page's scripts could read sources' messages. Serve the package from an origin of its own, such as https://tips.example.org.");
}
if (!isSecureContext) throw new Error("Lanternwire: this page must be served over HTTPS.");
if (!customElements.get(ELEMENT)) install(address);
