// Keeps an open page up to date, without touching what someone is typing or choosing in it.

async function fetchPage(address) {
  const signal = AbortSignal.timeout(20_000);
  const response = await session.ask(address, { headers: { "x-background": "1" }, signal });
  // This member has been removed, or has changed their passphrase elsewhere.
  if (isLockScreen(response)) session.end();
  return parse(response);
}

// A click is lost if its button is replaced before it comes up.
const isInUse = (part) => one(":popover-open, details[open], :active", part) ||
  all("input, textarea", part).some((field) => isEdited(field) || field.isTypedIn);

// Keeps the focus, the scrolling and the ticks.
function replace(id, page) {
  const [old, fresh] = [document.getElementById(id), page.getElementById(id)];
  if (!old || !fresh || old.outerHTML === fresh.outerHTML) return;
  const focus = old.contains(document.activeElement) && document.activeElement.id;
  const atEnd = old.scrollHeight - old.scrollTop - old.clientHeight < 40;
  const [top, noted] = [old.scrollTop, id === "threads" && list.note()];
  const enlarged = one(".picture:has(:checked)", old);
  const [enlargedId, where] = [enlarged?.control.id, { top: enlarged?.scrollTop, left: enlarged?.scrollLeft }];
  unsettling(() => list.keepingFocus(() => {
    old.replaceWith(fresh);
    if (noted) list.carry(noted);
  }));
  const picture = document.getElementById(enlargedId);
  if (picture) picture.checked = true;
  picture?.closest(".picture").scrollTo(where);
  fresh.scrollTop = atEnd ? fresh.scrollHeight : top;
  const again = focus && document.getElementById(focus);
  if (again && again.matches("textarea")) again.selectionStart = again.value.length;
}

// Boxes that nobody has typed in follow the thread. One whose text another tab has sent empties.
// A page from before the last key would bring erased words back.
function followBoxes(page, hasLastKey) {
  const [old, fresh, reply] = [one("#boxes"), one("#boxes", page), one("#reply-text")];
  if (!old || !fresh) return;
  const isNew = ({ dataset }) => !one(`[data-id="${dataset.id}"]`);
  const sent = all("[data-mine]", page).filter(isNew).map((it) => one(".text", it).textContent);
  const { began, "seen-tip": tip } = reply.form.elements;
  // The thread has been deleted, and its source has begun another. The text becomes that one's draft.
  if (reply.value && began.value !== "0" && !one(`[data-id="${tip.value}"]`, page)) {
    reply.dispatchEvent(new Event("input", { bubbles: true }));
  } else if (!isInUse(old)) {
    if (hasLastKey && old.textContent !== fresh.textContent) replace("boxes", page);
  } else if (reply.value && sent.some((text) => text.startsWith(reply.value))) {
    reply.value = "";
    reply.dispatchEvent(new Event("input", { bubbles: true }));
  }
}

async function refresh() {
  const [desk, { count }] = [one("#desk"), turns];
  const isOvertaken = () => session.ended || turns.busy || turns.count !== count;
  if (isOvertaken()) return;
  list.catchUp();
  const pulse = await fetchPage("./pulse");
  ["health", "warnings"].forEach((id) => replace(id, pulse));
  if (isOvertaken() || desk.dataset.version === one("[data-version]", pulse).dataset.version) return;
  const hasLastKey = session.watchDrafts();
  const page = await fetchPage(turns.address);
  if (isOvertaken()) return;
  followBoxes(page, hasLastKey());
  const parts = all("[data-live]").filter((part) => !isInUse(part));
  const whole = hasLastKey() && parts.length === all("[data-live]").length;
  parts.forEach(({ id }) => replace(id, page));
  if (whole) desk.dataset.version = one("#desk", page).dataset.version;
}

function showCutOff() {
  const health = one("#health");
  if (!health) return;
  health.className = "bad";
  one("b", health).textContent = "The desk isn't answering";
  one("small", health).textContent = "This page may be out of date";
}

(function keepFresh() {
  setTimeout(() => refresh().catch(showCutOff).finally(keepFresh), 2000);
})();
