// Ties an open page to its session. Use keeps the session alive, drafts go to the program as they
// are typed, and the page empties itself when the session ends.
//
// A field with `data-draft="./route"` has its form posted there, and 204 means that it is kept. The
// same form at `./kept` only asks, and 409 means that another tab has replaced its text. A button
// with `data-lock="./route"` ends the session there. None of these requests counts as use. If that
// button has a `formaction`, its form can be posted there to be acted on and to end the session at once.
// The browser's own storage is never used, since it is not encrypted.
"use strict";

// The server fills these in, from the catalogues of the page's language.
const WORDS = {};

function say(id, values = {}) {
  return WORDS[id].replace(/\{\$(\w+)\}/g, (_, name) => values[name].toLocaleString(document.documentElement.lang));
}

const session = (() => {
  const [PULSE_MS, LAST_TURN_MS] = [1000, 10_000];

  // Fields whose text the program lacks: because it is new, or because another tab has replaced it.
  const [unsaved, replaced] = [new Set(), new Set()];
  // A page's arrival is use, however long it was on its way.
  let launch, number, idleMs = Infinity, lastUse = Date.now(), lastPulse = lastUse, used = true;
  let reachable = true, refused = false, ended = false, leaving = false, saving = null;
  // `pressed` is the submission that waits for a draft to be saved.
  let finishTurns = null, pressed = null, edits = 0;

  const onPage = (fields) => [...fields].filter((field) => field.isConnected);
  const atRisk = () => onPage(new Set([...unsaved, ...replaced]));
  const contents = (form, button) => new URLSearchParams([...new FormData(form, button), ["edit", edits]]);
  const posting = (field) => ({ method: "POST", body: contents(field.form) });
  const pause = (ms) => new Promise((resume) => setTimeout(resume, ms));

  function warning() {
    if (!reachable) return say("cut-off");
    return refused && onPage(unsaved).length ? say("not-saved") : onPage(replaced).length ? say("replaced") : "";
  }

  function showTrouble() {
    const [trouble, words] = [document.getElementById("trouble"), warning()];
    if (!trouble) return;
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

  // Tabs tell each other only that something has changed, and each then asks the program.
  const tabs = new BroadcastChannel("drafts");
  let doubts = 0, settled = 0, checking = false;

  async function checkKept() {
    if (checking || ended || !reachable) return;
    checking = true;
    const asOf = doubts;
    await saving;
    for (const field of document.querySelectorAll("[data-draft]")) {
      const request = posting(field);
      const response = await ask("./kept", request).catch(() => null);
      // Its page may have been replaced meanwhile.
      if (!field.isConnected) break;
      if (!response || unsaved.has(field) || `${posting(field).body}` !== `${request.body}`) continue;
      response.status === 409 ? replaced.add(field) : replaced.delete(field);
    }
    [settled, checking] = [asOf, false];
    showTrouble();
    if (settled !== doubts) checkKept();
  }

  const isTypedIn = () => [...document.querySelectorAll("[data-draft]")].some(({ value }) => value);
  tabs.onmessage = () => ((doubts += 1), checkKept());
  // For a tab in another browser, or a browser without scripts.
  addEventListener("focus", checkKept);
  setInterval(checkKept, 10 * PULSE_MS);

  async function saveEach() {
    for (const field of unsaved) {
      unsaved.delete(field);
      if (!field.isConnected) continue;
      const response = await ask(field.dataset.draft, posting(field)).catch(() => null);
      response?.status === 204 ? replaced.delete(field) : unsaved.add(field);
      refused = response !== null && response.status !== 204;
      showTrouble();
      if (response?.status !== 204) return;
      tabs.postMessage(null);
    }
  }

  // One request at a time, so that an older draft never overtakes a newer one or its sending.
  function save() {
    if (reachable && unsaved.size && !ended) saving ??= saveEach().finally(() => (saving = null));
    return saving;
  }

  const cover = Object.assign(document.createElement("div"), { id: "cover", className: "curtain" });
  function showCover(heading, words) {
    const line = (tag, textContent) => Object.assign(document.createElement(tag), { textContent });
    cover.replaceChildren(line("h1", heading), line("p", words));
    document.body.append(cover);
  }

  // What is left to hand in once the page is empty, and where the session is still to be ended.
  let parting = [], toLock = null;
  // The page has ended, and a press or a save from before that is not through yet.
  let finishing = false;
  // What an emptied page stays for, since leaving would end it.
  let lingering = null;

  // The program must be known to answer before a text goes to its port.
  async function handIn() {
    await ask("./session");
    for (const draft of [...parting]) {
      const { status } = await ask(draft.route, draft.request);
      if (status === 204) parting = parting.filter((other) => other !== draft);
    }
  }

  // A text that an open program refuses, a locked one seals, or says why it can't.
  async function part() {
    await handIn();
    if (!toLock) return;
    await fetch(toLock, { method: "POST", redirect: "manual", keepalive: true });
    toLock = null;
    await handIn();
  }

  function submission({ target: form, submitter }) {
    const address = submitter?.getAttribute("formaction") ?? form.getAttribute("action") ?? location.href;
    return [address, { method: form.method, body: contents(form, submitter), redirect: "manual" }];
  }

  // A long text takes a minute to reach the disk, and the lock must not wait for that. So it goes in
  // one request with its form's text, and with any press that was waiting. Says whether it was answered.
  async function lockWithForm(button) {
    const address = button?.getAttribute("formaction");
    if (!address || !reachable) return false;
    const [, request] = submission(pressed ?? { target: button.form, submitter: button });
    return fetch(address, request).then(({ type }) => type === "opaqueredirect", () => false);
  }

  // Takes everything off the screen at once, whether or not the program answers. Text that is not
  // saved waits out of sight for one more idle limit, unless its writer was warned that it wouldn't.
  async function end(button = null) {
    if (ended) return;
    const lockAt = button?.dataset.lock ?? null;
    [ended, finishing, toLock] = [true, true, lockAt];
    const [wasWarned, since] = [!reachable && (lockAt || hasLapsed()), Date.now()];
    showCover(say(lockAt ? "locking" : "locked"), "");
    if (lockAt) await Promise.race([finishTurns?.(), pause(LAST_TURN_MS)]);
    // A save that is on its way may yet fail, and may never end, so the texts are copied first.
    const fields = [...document.querySelectorAll("[data-draft]")];
    const all = new Map(fields.map((field) => [field, { route: field.dataset.draft, request: posting(field) }]));
    const [risked, last] = [atRisk(), pressed && submission(pressed)];
    const locking = lockWithForm(button);
    document.body.replaceChildren(cover);
    await saving;
    if (await locking) toLock = null;
    else {
      if (last && reachable) await fetch(...last).catch(() => null);
      parting = [...all].filter(([field]) => risked.includes(field) || unsaved.has(field)).map(([, draft]) => draft);
    }
    finishing = false;
    [all, unsaved, replaced].forEach((held) => held.clear());
    fields.forEach((field) => (field.value = field.defaultValue = ""));
    let lost = false;
    while (!(await part().then(() => true, () => false))) {
      if (parting.length && (wasWarned || Math.abs(Date.now() - since) > idleMs)) [parting, lost] = [[], true];
      const fate = parting.length ? ["keep-open"] : lost ? ["lost"] : [];
      showCover(say("locked"), ["silent", ...fate, "restarted"].map((id) => say(id)).join(" "));
      await pause(PULSE_MS);
    }
    parting = [];
    await lingering;
    location.replace("./");
  }

  async function pulse() {
    if (ended) return;
    const method = used ? "POST" : "GET";
    used = false;
    try {
      const response = await ask("./session", { method });
      const [current, limit] = (await response.text()).split(" ");
      if (response.status === 401 || current !== (number ??= current)) return end();
      [idleMs, lastPulse] = [Number(limit), Date.now()];
      save();
    } catch {
      used ||= method === "POST";
    }
    setTimeout(pulse, PULSE_MS);
  }

  // If the program is gone or hangs, the page keeps the idle limit by itself.
  const isOver = (since) => Date.now() - since >= idleMs;
  const hasLapsed = () => isOver(lastUse) && (!reachable || isOver(lastPulse));
  setInterval(() => hasLapsed() && end(), PULSE_MS);

  function use() {
    if (!hasLapsed()) [used, lastUse] = [true, Date.now()];
  }
  for (const kind of ["input", "keydown", "pointerdown", "wheel"]) {
    addEventListener(kind, use, { capture: true, passive: true });
  }

  // The rest of a sentence that a lock has cut short must not run as shortcuts.
  addEventListener("keydown", (event) => {
    if (!ended) return;
    event.stopImmediatePropagation();
    if (!event.ctrlKey && !event.metaKey) event.preventDefault();
  }, { capture: true });

  addEventListener("input", ({ target }) => {
    target.form?.querySelectorAll("[data-draft]").forEach((field) => unsaved.add(field));
    edits += 1;
    save();
  });

  // Returns a test of whether the program has had all that was typed, from now until the test.
  function watchDrafts() {
    const [before, wasSaved] = [edits, !saving && !onPage(unsaved).length];
    return () => wasSaved && edits === before;
  }

  addEventListener("submit", (event) => {
    if (!event.submitter?.dataset.lock) return;
    event.preventDefault();
    event.stopImmediatePropagation();
    end(event.submitter);
  }, { capture: true });

  // For a page that follows its own links and forms. `form` is the one that it is about to send.
  async function mayLeave(form) {
    await saving;
    const lost = atRisk().some((field) => field.form !== form);
    return reachable && (!lost || confirm(`${warning() || say("not-saved")} ${say("leave")}`));
  }

  function arrived() {
    use();
    showTrouble();
    tabs.postMessage(null);
  }

  // A form or a link waits for the drafts, and goes nowhere while it would only reach an error.
  // Nothing that is pressed meanwhile takes a waiting form's place, and a lock sends it first.
  const byBrowser = new AbortController();
  function holdBack(event, again) {
    if (event.defaultPrevented || (reachable && !saving && !pressed)) return;
    event.preventDefault();
    event.stopImmediatePropagation();
    if (pressed || !saving) return;
    if (event.type === "submit") pressed = event;
    saving.then(() => setTimeout(() => {
      if (pressed === event) pressed = null;
      if (reachable && !ended && !pressed) again();
    }));
  }
  addEventListener("submit", (event) => {
    holdBack(event, () => event.target.requestSubmit(event.submitter));
    leaving = !event.defaultPrevented && atRisk().every(({ form }) => form === event.target);
  }, { capture: true, signal: byBrowser.signal });
  addEventListener("click", (event) => {
    const link = event.target.closest("a[href]");
    if (link) holdBack(event, () => link.click());
  }, { capture: true, signal: byBrowser.signal });

  addEventListener("beforeunload", (event) => {
    const inDoubt = settled !== doubts && isTypedIn();
    const mayLose = ended ? finishing || parting.length : !leaving && (saving || inDoubt || atRisk().length);
    if (mayLose) event.preventDefault();
    leaving = false;
  });

  // A browser may keep a whole page for Back. It keeps an empty one, which is then fetched afresh.
  addEventListener("pagehide", () => {
    document.body.replaceChildren();
    if (toLock && reachable) navigator.sendBeacon(toLock);
  });
  addEventListener("pageshow", ({ persisted }) => persisted && location.reload());

  arrived();
  pulse();

  // `finish` returns once what was pressed before a lock has been done.
  function leaveInPlace(finish) {
    byBrowser.abort();
    finishTurns = finish;
  }
  return {
    ask, save, watchDrafts, end, mayLeave, arrived, leaveInPlace,
    lingerFor: (work) => (lingering = work),
    get reachable() { return reachable; },
    get ended() { return ended; },
  };
})();
