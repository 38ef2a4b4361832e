// Follows links and sends forms without leaving the document. Every action also works without this.
//
// A browser drops the keys that are typed between two documents, and the rest of the sentence would
// then run as shortcuts. Here they are held, and do on the new page what they would have done later.

const one = (selector, root = document) => root.querySelector(selector);
const all = (selector, root = document) => [...root.querySelectorAll(selector)];
const rows = () => all("#threads li");
const isField = (element) => element.matches("textarea, input:not([type=checkbox])");
const isInList = () => Boolean(document.activeElement.closest("#rows"));
const currentRow = () => (isInList() ? document.activeElement.closest("li") : one("#threads li.open"));
// The style sheet outlines it.
const outlinedRow = () => document.activeElement.closest("#threads li:not(.open)");
const openThread = () => one("#reader")?.elements.thread.value;
const parse = async (response) => partCards(new DOMParser().parseFromString(await response.text(), "text/html"));
const isLockScreen = (response) => new URL(response.url).pathname.endsWith("/login");

// What a press asks for, without the fields that differ between any two showings of a form.
function meaning(button) {
  // One whose form is not on the page asks for nothing.
  if (!button.form) return button.id;
  const fields = new FormData(button.form, button);
  const names = ["thread", "verb", "question", "deletion", "theirs", "seen-reply", "notes", "reply"];
  const others = all("input:not([type=hidden])", button.form).filter(isField).map(({ value }) => value);
  return JSON.stringify([button.form.id, names.map((name) => fields.getAll(name)), others]);
}

const turns = (() => {
  const PATIENCE_MS = 120_000;
  const [DOUBLE_MS, DOUBLE_PX] = [500, 4];
  const CHANGED = "The page changed before that could be done, so nothing was. Look, and try again.";
  const UNSEEN = "A draft or a colleague's reply came as you pressed, so nothing was sent. Read it, and click Send reply.";
  const DOWNLOADING = "Downloading. Keep this page open until the file is saved.";
  const CUT_SHORT = "The download was cut short, so no file was saved. Try again.";
  const CUT_OFF = "Someone cut the backups off while this one was coming, so it was not saved. Download another.";
  const SAVED = "The file is saved.";
  const UNCOUNTED = "The file is saved, but the desk won't count it as a backup, since it was locked meanwhile.";
  const [held, whenIdle] = [[], []];
  let address = location.href, turning = null, count = 0, beforeQuestion = null;
  // The rows that were below the last one to have the focus. If it leaves the list, they keep its place.
  let below = null;
  // The page came with text in the reply box or a reply above that, and nobody has touched it yet.
  let unseenDraft = false, replaying = false;

  function bookmark(sent, cause) {
    const focus = document.activeElement;
    // Not every click moves the focus, and keys must follow it to the row that was opened.
    const opened = isInList() && cause.matches?.("#threads li a") ? cause.id : null;
    const id = opened ?? focus.closest(".menu")?.id.replace("-menu", "") ?? focus.id;
    const row = currentRow()?.querySelector("a").id;
    const [enlarged, cards, words] = [one(".picture :checked")?.id, editedCards(), one("#words")?.value];
    notePlace();
    const place = { id: sent?.id === "search" ? "" : id, row, below, isOutlined: Boolean(outlinedRow()) };
    return { ...place, list: list.note(sent), enlarged, cards, words, thread: openThread() };
  }

  function notePlace() {
    if (currentRow()) below = rows().slice(rows().indexOf(currentRow()) + 1).map((row) => one("a", row).id);
  }

  // The place in the list of the row that has left it, or -1.
  function gap() {
    const next = below?.map((id) => document.getElementById(id)).find(Boolean);
    return next ? rows().indexOf(next.closest("li")) : below ? rows().length : -1;
  }

  function focusOn(target, options) {
    target?.focus(options);
    if (target?.matches("textarea")) target.selectionStart = target.value.length;
  }

  const lastAnswer = () => one("[name=seen-reply]")?.value;
  const shownMessages = () => `${all("#messages article").map(({ dataset }) => dataset.id)}`;

  const scrollToOpenRow = () => one("#threads li.open")?.scrollIntoView({ block: "nearest" });

  function scrollToNews() {
    const news = one("#messages .source .badge") ?? one("#messages article:last-child");
    news?.closest("article").scrollIntoView();
  }

  // The rows that a form has taken out of the list. One that had left before is not its doing.
  function takenBy(sent, noted) {
    if (!sent || !noted || one("#question")) return [];
    return noted.actedOn.filter((row) => sent.id === "question" || !list.isGone(row));
  }

  // A row that has left the list leaves a gap, so that the next shortcut can't reach its neighbour.
  // Only a deletion, which has been confirmed, passes the focus on.
  function show(page, sent, cause) {
    if (!one("#desk")) return;
    const sameList = Boolean(sent) && sent.id !== "search";
    const [mark, thread, reply] = [beforeQuestion ?? bookmark(sent, cause), openThread(), one("#reply-text")?.value];
    const [before, answer, shown] = [document.activeElement, lastAnswer(), shownMessages()];
    const tops = ["#messages", "#settings"].map((part) => [part, one(part)?.scrollTop]);
    const fromFoot = one("main").scrollHeight - one("main").scrollTop;
    // A folder's link and a search begin afresh.
    let goesOn = sent?.id !== "search" && !cause.closest?.("#side");
    unsettling(() => {
      one("#desk").replaceWith(one("#desk", page));
      goesOn &&= list.carry(mark.list, takenBy(sent, mark.list));
      if (sameList && thread && thread === openThread()) one("main").scrollTop = one("main").scrollHeight - fromFoot;
    });
    mark.cards = mark.cards.filter((form) => form !== sent);
    mark.cards.forEach(carryCard);
    const draft = one("#reply-text")?.value;
    unseenDraft = Boolean(draft) && (unseenDraft || thread !== openThread() || draft !== reply || answer !== lastAnswer());
    if (goesOn) one("#words").value = mark.words;
    else scrollToOpenRow();
    const picture = sameList && !beforeQuestion && document.getElementById(mark.enlarged);
    if (picture) picture.checked = true;
    // What has been brought back must be seen to be back.
    if (["undo", "undelete"].includes(cause.value)) list.reorder();
    if (sameList) tops.forEach(([part, top]) => one(part)?.scrollTo({ top }));
    if (!sameList || shown !== shownMessages()) scrollToNews();
    const kept = sameList ? document.getElementById(mark.row) : null;
    const passesOn = beforeQuestion && mark.below && !one("#reader");
    below = mark.below;
    const heir = passesOn ? (rows()[gap()] ?? rows().at(-1))?.querySelector("a") : null;
    if (!sameList) below = null;
    beforeQuestion = one("#question") && mark;
    const again = document.getElementById(mark.id);
    const isAnothers = again?.closest("#reader") && mark.thread !== openThread();
    const inGap = goesOn && mark.isOutlined ? one("#rows") : null;
    const target = one("#question [autofocus]") ?? (isAnothers ? null : again) ?? kept ?? heir ?? inGap;
    focusOn(target, { preventScroll: goesOn && Boolean(target?.closest("#rows")) });
    if (again?.matches("textarea, #words") && again.value === before.value) {
      again.setSelectionRange(before.selectionStart, before.selectionEnd);
    }
    session.arrived();
  }

  function say(flash) {
    if (session.ended) {
      one("#flash")?.remove();
      return one("#cover").append(flash);
    }
    unsettling(() => {
      one("#flash")?.remove();
      one("#warnings").after(flash);
    });
  }

  function notice(tone, role, textContent) {
    return Object.assign(document.createElement("p"), { id: "flash", className: `notice ${tone}`, role, textContent });
  }

  const refuse = (words) => say(notice("bad", "alert", words));

  // A file may take any time, so only a silence ends it.
  async function receive(response, patiently) {
    const [reader, parts] = [response.body.getReader(), []];
    for (let next; !(next = await patiently(reader.read())).done; ) parts.push(new Blob([next.value]));
    return new Blob(parts, { type: response.headers.get("content-type") });
  }

  // If this is lost, the desk only goes on asking for a backup.
  function confirmBackup({ headers }) {
    const body = new URLSearchParams({ verb: "downloaded", cut_offs: headers.get("x-cut-offs") });
    return session.ask("./settings", { method: "POST", body });
  }

  async function download(response, form, patiently) {
    if (form.id === "backup") form.reset();
    const [, name] = response.headers.get("content-disposition").split('"');
    const waiting = notice("warn", "status", DOWNLOADING);
    const telling = setInterval(() => waiting.isConnected || say(waiting), 1000);
    const file = await receive(response, patiently).catch(() => null);
    const answer = file && form.id === "backup" && (await patiently(confirmBackup(response)).catch(() => null));
    clearInterval(telling);
    const isUncounted = answer && isLockScreen(answer);
    if (isUncounted) session.end();
    if (one("#flash.bad") || waiting.isConnected) one("#flash").remove();
    if (!file) return refuse(CUT_SHORT);
    if (answer?.status === 409) return refuse(CUT_OFF);
    if (session.ended) say(notice("warn", "status", isUncounted ? UNCOUNTED : SAVED));
    if (response.headers.has("x-notice")) refuse(response.headers.get("x-notice"));
    const href = URL.createObjectURL(file);
    Object.assign(document.createElement("a"), { href, download: name }).click();
    setTimeout(() => URL.revokeObjectURL(href), 10_000);
  }

  // A lock empties the page and lets its download go on. Its cover then says how that ended.
  async function awaitReader() {
    if (!session.ended) return;
    const button = Object.assign(document.createElement("button"), { textContent: "Sign in" });
    one("#cover").append(button);
    await new Promise((goOn) => {
      button.onclick = goOn;
      addEventListener("keyup", ({ key }) => key === "Enter" && goOn());
    });
  }

  async function turn(cause, to, form, body) {
    if (!(await session.mayLeave(form))) return;
    const request = new AbortController();
    const patiently = (step) => new Promise((resolve, reject) => {
      const timer = setTimeout(() => reject(request.abort()), PATIENCE_MS);
      step.then(resolve, reject).finally(() => clearTimeout(timer));
    });
    if (form?.id === "backup") body.append("confirms", "yes");
    const response = await patiently(session.ask(to, { method: form ? "POST" : "GET", body, signal: request.signal }));
    if (isLockScreen(response)) {
      held.length = 0;
      return void session.end();
    } else if (response.headers.has("content-disposition")) {
      const saving = download(response, form, patiently);
      session.lingerFor(saving.then(awaitReader, () => null));
      return saving.then(() => true);
    } else if (!response.ok) {
      return refuse(await patiently(response.text()));
    }
    const page = await patiently(parse(response));
    if (form?.closest("#settings") && one("#flash.bad", page)) {
      // No page holds a passphrase, so only this form has the new ones that were typed in it.
      say(one("#flash", page));
      if (one("#published", form)) replace("published", page);
      return void one("[name=current]", form)?.select();
    }
    address = response.url;
    show(page, form, cause);
  }

  // Keys and clicks from now on are for the thread that is coming, so the one that is going fades out.
  function putAwayUnless(to) {
    if (one("#reader") && new URL(to).searchParams.get("thread") !== openThread()) one("#reader").inert = true;
  }

  async function go(cause, to, form, body) {
    [turning, document.body.ariaBusy] = [cause, "true"];
    const [from, old] = [location.href, one("#desk")];
    count += 1;
    if (!form) putAwayUnless(to);
    // The session's script says when the desk isn't answering.
    const isDownload = await turn(cause, to, form, body).catch(() => false);
    if (old.isConnected && !isDownload) {
      one("#reader")?.removeAttribute("inert");
      // What was meant for a page that never came must not reach this one.
      if (!form?.matches("#reader") || !isField(document.activeElement)) held.length = 0;
    }
    // After a Back or Forward in the meantime, the address bar is ahead, and a held turn follows it.
    if (location.href === from && from !== address) {
      history[cause === history ? "replaceState" : "pushState"](null, "", address);
    }
    [turning, document.body.ariaBusy] = [null, null];
    if (session.ended) held.length = 0;
    replaying = true;
    while (held.length && !turning) held.shift()();
    replaying = false;
    if (!turning) whenIdle.splice(0).forEach((done) => done());
  }

  // Runs it now, or once the page that is on its way has come.
  const inTurn = (step) => (turning ? held.push(step) : step());

  // A button that is pressed on a page that is going acts on the next only if it means the same there.
  function pressLater(button) {
    const [meant, isSending] = [meaning(button), turning === button && button.id === "send"];
    inTurn(() => {
      // The reply has gone, and nothing has been typed since.
      if (isSending && !one("#reply-text")?.value) return;
      const again = all("form button").find((it) => it.type === "submit" && meaning(it) === meant);
      again ? again.click() : refuse(CHANGED);
    });
  }

  // The same for a box, a tick or a menu. If the next page has none, what followed the press has no place either.
  function useLater(control, use) {
    const thread = control.closest("#reader") && openThread();
    inTurn(() => {
      const again = document.getElementById(control.id);
      if (again && (!thread || thread === openThread())) return use(again);
      held.length = 0;
      refuse(CHANGED);
    });
  }

  const TOOLS = "#reader button, #flash button, .picture";
  const isWriting = () => document.activeElement.matches("#boxes textarea");

  document.addEventListener("change", ({ target }) => {
    if (target.matches(".picture :not(:checked)")) target.closest(".picture").scrollIntoView({ block: "nearest" });
  });

  // A click on a label would give its tick box the focus.
  document.addEventListener("click", (event) => {
    if (!isWriting() || !event.target.matches(".picture, .picture img")) return;
    event.preventDefault();
    event.target.closest(".picture").control.click();
  });

  // Held keys go to whatever has the focus, so a press moves that only in its turn. One on a
  // button or on a scroll bar leaves it where it is, or the rest of a sentence would run as shortcuts.
  addEventListener("mousedown", (event) => {
    const { target, offsetX } = event;
    const [isBox, isBeside] = [isField(target), target.closest(`#reply, #notes, ${TOOLS}`)];
    if (!held.length && !(isWriting() && target.closest(TOOLS)) && (!turning || isBox || !isBeside)) return;
    event.preventDefault();
    const isOnBar = target.scrollHeight > target.clientHeight && target.clientWidth && offsetX >= target.clientWidth;
    if (isBox) useLater(target, focusOn);
    else if (!isBeside && !isOnBar) inTurn(() => isField(document.activeElement) && document.activeElement.blur());
  }, { capture: true });

  document.addEventListener("click", (event) => {
    const control = event.target.closest("[type=checkbox], [popovertarget]");
    if (!turning || !control) return;
    event.preventDefault();
    useLater(control, (again) => {
      if (!isWriting() || !again.closest(TOOLS)) again.focus();
      again.click();
    });
  });

  // The browser would judge a form that still lacks the held keys, and move the focus out of turn.
  document.addEventListener("click", (event) => {
    const button = event.target.closest("button");
    if (!turning || button?.type !== "submit" || button.formNoValidate || !button.form?.matches(":invalid")) return;
    event.preventDefault();
    pressLater(button);
  });

  // The second half of a double click must not land on whatever the first has brought under it.
  let firstClick = null;
  const isNear = ({ x, y }) => firstClick && Math.hypot(x - firstClick.x, y - firstClick.y) <= DOUBLE_PX;
  addEventListener("pointermove", (event) => isNear(event) || (firstClick = null));
  addEventListener("click", (event) => {
    const { x, y, detail, timeStamp, target } = event;
    if (!detail) return;
    const isSecond = isNear(event) && (detail > 1 || timeStamp - firstClick.timeStamp < DOUBLE_MS);
    if (!isSecond) return void (firstClick = { x, y, timeStamp, count });
    if (firstClick.count === count || target.closest("#older, #newer")) return;
    event.preventDefault();
    event.stopImmediatePropagation();
  }, { capture: true });

  const touch = () => turning || replaying || (unseenDraft = false);
  addEventListener("pointerdown", touch, { capture: true });
  addEventListener("input", touch, { capture: true });
  addEventListener("keydown", ({ ctrlKey, metaKey }) => ctrlKey || metaKey || touch(), { capture: true });

  document.addEventListener("submit", (event) => {
    const { target: form, submitter } = event;
    if (form.method === "dialog") return;
    event.preventDefault();
    const cause = submitter ?? form;
    if (turning) return void ((turning === cause && !held.length) || !submitter || pressLater(submitter));
    if (unseenDraft && cause.id === "send") return refuse(UNSEEN);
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
    if (turning === link) return;
    if (turning && !held.length) putAwayUnless(link.href);
    inTurn(() => go(link, link.href));
  });

  addEventListener("popstate", () => inTurn(() => go(history, location.href)));

  // After the browser's own reload, too, typing goes on in its box.
  document.addEventListener("focusin", ({ target }) => target.matches("textarea") && history.replaceState(target.id, ""));
  document.addEventListener("focusout", () => history.state && history.replaceState(null, ""));

  partCards(document);
  session.leaveInPlace(() => new Promise((done) => (turning ? whenIdle.push(done) : done())));
  scrollToOpenRow();
  scrollToNews();
  focusOn(document.getElementById(history.state));
  return {
    inTurn,
    // Runs it ahead of the keys that are held already.
    next: (step) => (turning ? held.unshift(step) : step()),
    focusOn,
    get address() { return address; },
    get busy() { return turning !== null; },
    get count() { return count; },
    notePlace,
    gap,
    hint: (words) => one("#flash:not(.passing)") || say(notice("warn passing", "status", words)),
  };
})();
