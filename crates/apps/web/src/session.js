// Ties an open page to its session. Use keeps the session alive, drafts go to the program as they
// are typed, and the page empties itself when the session ends.
//
// A field with `data-draft="./route"` has its form posted there, and 204 means that it is kept.
// The browser's own storage is never used, since it is not encrypted.
"use strict";

const session = (() => {
  const PULSE_MS = 1000;
  const CUT_OFF = "Lanternwire isn't answering, so nothing can be sent or saved. Copy any text " +
    "that you need: left idle, this page empties. If the program was restarted, open its new address.";
  const NOT_KEPT = "Your draft could not be saved. Send it or copy it before you leave this page.";

  const unsaved = new Set();
  let launch, number, idleMs = Infinity, lastUse = Date.now(), used = false;
  let reachable = true, refused = false, ended = false, leaving = false, saving = null;

  function showTrouble() {
    const trouble = document.getElementById("trouble");
    if (!trouble) return;
    const words = !reachable ? CUT_OFF : refused ? NOT_KEPT : "";
    if (trouble.textContent !== words) trouble.textContent = words;
    trouble.hidden = !words;
  }

  // Like `fetch`, but it fails if the answer is from another program that has taken the port.
  async function ask(address, options) {
    try {
      const response = await fetch(address, options);
      const mark = response.headers.get("x-launch");
      reachable = mark !== null && mark === (launch ??= mark);
      if (!reachable) throw new Error("another program answered");
      return response;
    } catch (error) {
      reachable = false;
      throw error;
    } finally {
      showTrouble();
    }
  }

  async function saveEach() {
    for (const field of unsaved) {
      unsaved.delete(field);
      if (!field.isConnected) continue;
      const body = new URLSearchParams(new FormData(field.form));
      const response = await ask(field.dataset.draft, { method: "POST", body }).catch(() => null);
      refused = response !== null && response.status !== 204;
      showTrouble();
      if (response?.status !== 204) return void unsaved.add(field);
    }
  }

  // One request at a time, so that an older draft never overtakes a newer one or its sending.
  function save() {
    if (reachable && unsaved.size) saving ??= saveEach().finally(() => (saving = null));
    return saving;
  }

  async function end() {
    if (ended) return;
    ended = true;
    document.body.hidden = true;
    await save();
    document.body.replaceChildren();
    unsaved.clear();
    location.replace("./");
  }

  async function pulse() {
    const method = used ? "POST" : "GET";
    used = false;
    try {
      const response = await ask("./session", { method });
      const [current, limit] = (await response.text()).split(" ");
      if (response.status === 401 || current !== (number ??= current)) return end();
      idleMs = Number(limit);
      save();
    } catch {
      used ||= method === "POST";
    }
    setTimeout(pulse, PULSE_MS);
  }

  // Cut off from the program, the page keeps the idle limit by itself.
  setInterval(() => reachable || Date.now() - lastUse < idleMs || end(), PULSE_MS);

  for (const kind of ["input", "keydown", "pointerdown", "wheel"]) {
    addEventListener(kind, () => {
      if (reachable || Date.now() - lastUse < idleMs) [used, lastUse] = [true, Date.now()];
    }, { capture: true, passive: true });
  }

  addEventListener("input", ({ target }) => {
    target.form?.querySelectorAll("[data-draft]").forEach((field) => unsaved.add(field));
    save();
  });

  // For a page that follows its own links and forms. `form` is the one that it is about to send.
  async function mayLeave(form) {
    await saving;
    const lost = [...unsaved].some((field) => field.isConnected && field.form !== form);
    return reachable && (!lost || confirm(`${NOT_KEPT} Leave all the same?`));
  }

  // A form or a link waits for the drafts, and goes nowhere while it would only reach an error.
  const byBrowser = new AbortController();
  function holdBack(event, again) {
    if (event.defaultPrevented || (reachable && !saving)) return;
    event.preventDefault();
    event.stopImmediatePropagation();
    saving?.then(() => reachable && setTimeout(again));
  }
  addEventListener("submit", (event) => {
    holdBack(event, () => event.target.requestSubmit(event.submitter));
    leaving = !event.defaultPrevented && [...unsaved].every(({ form }) => form === event.target);
  }, { capture: true, signal: byBrowser.signal });
  addEventListener("click", (event) => {
    const link = event.target.closest("a[href]");
    if (link) holdBack(event, () => link.click());
  }, { capture: true, signal: byBrowser.signal });

  addEventListener("beforeunload", (event) => {
    if (!ended && !leaving && (saving || unsaved.size)) event.preventDefault();
    leaving = false;
  });

  // A browser may keep a whole page for Back. It keeps an empty one, which is then fetched afresh.
  addEventListener("pagehide", () => document.body.replaceChildren());
  addEventListener("pageshow", ({ persisted }) => persisted && location.reload());

  pulse();
  const leaveInPlace = () => byBrowser.abort();
  return { ask, save, end, mayLeave, leaveInPlace, get reachable() { return reachable; } };
})();
