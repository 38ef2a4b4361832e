// Follows links and sends forms without leaving the document. Every action also works without this.
//
// A browser drops the keys that are typed between two documents, and the rest of the sentence would
// then run as shortcuts. Here they are held, and do on the new page what they would have done later.
"use strict";

const one = (selector, root = document) => root.querySelector(selector);
const all = (selector, root = document) => [...root.querySelectorAll(selector)];
const rows = () => all("#threads li");
const isField = (element) => element.matches("textarea, input:not([type=checkbox])");
const currentRow = () => document.activeElement.closest("#threads li") ?? one("#threads li.open");
const parse = async (response) => new DOMParser().parseFromString(await response.text(), "text/html");
const isLockScreen = (response) => new URL(response.url).pathname.endsWith("/login");

const turns = (() => {
  const PATIENCE_MS = 120_000;
  const held = [];
  // `gap` is the place in the list of the thread that was last acted on.
  let address = location.href, turning = null, count = 0, gap = -1, beforeQuestion = null;

  function bookmark() {
    const focus = document.activeElement;
    const id = focus.closest(".menu")?.id.replace("-menu", "") ?? focus.id;
    const place = rows().indexOf(currentRow());
    const row = currentRow()?.querySelector("a").id;
    return { id: id === "words" ? "" : id, row, place: place < 0 ? gap : place };
  }

  function focusOn(target) {
    target?.focus();
    if (target?.matches("textarea")) target.selectionStart = target.value.length;
  }

  function scrollToNews() {
    one("#threads li.open")?.scrollIntoView({ block: "nearest" });
    const news = one("#messages .source .badge") ?? one("#messages article:last-child");
    news?.closest("article").scrollIntoView();
  }

  // A row that has left the list leaves a gap, so that the next shortcut can't reach its neighbour.
  // Only a deletion, which has been confirmed, passes the focus on.
  function show(page, sameList) {
    const mark = beforeQuestion ?? bookmark();
    one("#desk").replaceWith(one("#desk", page));
    scrollToNews();
    const kept = sameList ? document.getElementById(mark.row) : null;
    const passesOn = beforeQuestion && mark.place >= 0 && !one("#reader");
    const heir = passesOn ? (rows()[mark.place] ?? rows().at(-1))?.querySelector("a") : null;
    gap = sameList ? mark.place : -1;
    beforeQuestion = one("#question") && mark;
    focusOn(one("#question [autofocus]") ?? document.getElementById(mark.id) ?? kept ?? heir);
  }

  function say(flash) {
    one("#flash")?.remove();
    one("#warnings").after(flash);
  }

  async function download(response) {
    const [, name] = response.headers.get("content-disposition").split('"');
    const href = URL.createObjectURL(await response.blob());
    Object.assign(document.createElement("a"), { href, download: name }).click();
    setTimeout(() => URL.revokeObjectURL(href), 10_000);
  }

  async function turn(to, form, body) {
    if (!(await session.mayLeave(form))) return;
    const signal = AbortSignal.timeout(PATIENCE_MS);
    const response = await session.ask(to, { method: form ? "POST" : "GET", body, signal });
    if (isLockScreen(response)) {
      held.length = 0;
      return session.end();
    } else if (response.headers.has("content-disposition")) {
      if (form.id === "backup") form.reset();
      if (one("#flash.bad")) one("#flash").remove();
      return download(response);
    } else if (!response.ok) {
      const words = { id: "flash", className: "notice bad", role: "alert", textContent: await response.text() };
      return say(Object.assign(document.createElement("p"), words));
    }
    const page = await parse(response);
    if (form?.closest("#settings") && one("#flash.bad", page)) {
      // No page holds a passphrase, so only this form has the new ones that were typed in it.
      say(one("#flash", page));
      return one("[name=current]", form)?.select();
    }
    address = response.url;
    show(page, Boolean(form) && form.id !== "search");
  }

  async function go(cause, ...request) {
    [turning, document.body.ariaBusy] = [cause, "true"];
    const from = location.href;
    count += 1;
    // The session's script says when the desk isn't answering.
    await turn(...request).catch(() => {});
    // After a Back or Forward in the meantime, the address bar is ahead, and a held turn follows it.
    if (location.href === from && from !== address) {
      history[cause === history ? "replaceState" : "pushState"](null, "", address);
    }
    [turning, document.body.ariaBusy] = [null, null];
    while (held.length && !turning) held.shift()();
  }

  // Runs it now, or once the page that is on its way has come.
  const inTurn = (step) => (turning ? held.push(step) : step());

  document.addEventListener("submit", (event) => {
    const { target: form, submitter } = event;
    if (form.method === "dialog") return;
    event.preventDefault();
    const cause = submitter ?? form;
    if (turning) return void (turning === cause || inTurn(() => document.getElementById(cause.id)?.click()));
    const body = new URLSearchParams(new FormData(form, submitter));
    one(":popover-open")?.hidePopover();
    // Whoever presses a box's button and types on is still writing.
    submitter?.closest("#reply, #notes")?.querySelector("textarea").focus();
    go(cause, form.getAttribute("action") ?? address, form, body);
  });

  document.addEventListener("click", (event) => {
    const link = event.target.closest("a[href]");
    if (!link || event.ctrlKey || event.metaKey || event.shiftKey || event.altKey) return;
    event.preventDefault();
    if (turning !== link) inTurn(() => go(link, link.href));
  });

  addEventListener("popstate", () => inTurn(() => go(history, location.href)));

  // After the browser's own reload, too, typing goes on in its box.
  document.addEventListener("focusin", ({ target }) => target.matches("textarea") && history.replaceState(target.id, ""));
  document.addEventListener("focusout", () => history.state && history.replaceState(null, ""));

  session.leaveInPlace();
  scrollToNews();
  focusOn(document.getElementById(history.state));
  return {
    inTurn,
    focusOn,
    get address() { return address; },
    get busy() { return turning !== null; },
    get count() { return count; },
    get gap() { return gap; },
  };
})();
