// The keyboard, the focus and refreshing. Every action is also a plain link or form.
"use strict";

const one = (selector, root = document) => root.querySelector(selector);
const all = (selector, root = document) => [...root.querySelectorAll(selector)];
const rows = () => all("#threads li");
const boxes = () => all("#threads li input");
const isField = (element) => element.matches("textarea, input:not([type=checkbox])");

function currentRow() {
  return document.activeElement.closest("#threads li") ?? one("#threads li.open");
}

// Moving doesn't open, because opening tells the source that the tip was read.
function move(step) {
  const at = rows().indexOf(currentRow());
  rows()[at < 0 ? 0 : at + step]?.querySelector("a").focus();
}

// A key acts on the selection if there is one, then on the row in focus, then on the open thread.
function press(key) {
  const bulk = all("[data-bulk]").filter((button) => button.dataset.bulk === key);
  const row = document.activeElement.closest("#threads li:not(.open)");
  const control = all("[data-key]").find((it) => it.dataset.key === key);
  if (bulk.length && boxes().some((box) => box.checked)) {
    bulk.find((button) => button.offsetParent).click();
  } else if (bulk.length && row) {
    const form = one("#one");
    form.elements.thread.value = one("input", row).value;
    form.elements.verb.value = bulk[row.matches(`.is-${bulk[0].value}`) ? 1 : 0].value;
    form.requestSubmit();
  } else if (control) {
    isField(control) ? control.focus() : control.click();
  } else {
    return false;
  }
  return true;
}

// While a menu is open it gets every key, so that the letters of a name are not shortcuts.
const alike = new Intl.Collator(undefined, { sensitivity: "base" });
let spelt = "";
function pressInMenu(menu, key) {
  const items = all("button", menu);
  const step = { ArrowDown: 1, ArrowUp: -1 }[key];
  if (step) {
    spelt = "";
    items.at((items.indexOf(document.activeElement) + step) % items.length).focus();
  } else if (key === "Backspace" || (key.length === 1 && (spelt || key !== " "))) {
    spelt = key === "Backspace" ? spelt.slice(0, -1) : spelt + key;
    const begins = ({ textContent }) => !alike.compare(textContent.slice(0, spelt.length), spelt);
    const whole = ({ textContent }) => !alike.compare(textContent, spelt);
    (items.find(whole) ?? items.find(begins) ?? menu).focus();
  } else {
    return false;
  }
  return true;
}
document.addEventListener("beforetoggle", () => (spelt = ""), { capture: true });

document.addEventListener("keydown", (event) => {
  const { key, target } = event;
  const menu = one(":popover-open");
  if (event.isComposing) return;
  if (isField(target)) {
    if (key === "Escape") target.blur();
    if (key === "Enter" && (event.ctrlKey || event.metaKey)) {
      target.closest("#reply, #notes")?.querySelector("button").click();
    }
    return;
  }
  if (event.ctrlKey || event.metaKey || event.altKey || one("dialog[open]")) return;
  if (menu) {
    if (!pressInMenu(menu, key)) return;
  } else if (key === "j" || key === "k") move(key === "j" ? 1 : -1);
  else if (key === "x") currentRow()?.querySelector("input").click();
  else if (key === "?") one("#help").showModal();
  else if (!press(key)) return;
  event.preventDefault();
});

// Here the box that selects a page ticks the others, and so needn't name them itself.
document.addEventListener("change", ({ target }) => {
  if (target.id === "all") boxes().forEach((box) => (box.checked = target.checked));
  else if (target.matches("#threads li input") && !target.checked) one("#all").checked = false;
});
document.addEventListener("formdata", ({ formData }) => formData.delete("all"), { capture: true });

function measure(box) {
  const over = new TextEncoder().encode(box.value).length - Number(box.dataset.limit);
  box.setCustomValidity(over > 0 ? `This is ${over} bytes too long. Send it in two parts.` : "");
}
document.addEventListener("input", ({ target }) => target.dataset.limit && measure(target));

// Where the focus was goes in the address's fragment, which outlasts the redirects. If that row has
// left the list, the one that took its place gets it.
function bookmark(address) {
  const menu = document.activeElement.closest(".menu");
  const id = menu ? menu.id.replace("-menu", "") : document.activeElement.id;
  const marked = new URL(address);
  const mark = `at,${id},${rows().indexOf(currentRow())}`;
  marked.hash = one("#question") ? location.hash : mark;
  return marked.href;
}

function restoreFocus() {
  const [at, id, place] = location.hash.split(",");
  if (at !== "#at") return;
  if (one("#question")) return void (one("#cancel").href = bookmark(one("#cancel").href));
  const row = place < 0 ? null : (rows()[place] ?? rows().at(-1));
  const target = document.getElementById(id) ?? row?.querySelector("a");
  target?.focus();
  if (target?.matches("textarea")) target.selectionStart = target.value.length;
}

document.addEventListener("submit", ({ target }) => {
  if (target.method === "dialog" || target.id === "search") return;
  target.action = bookmark(target.action);
  one(":popover-open")?.hidePopover();
  // A download leaves the page as it is, so its passphrase must not stay.
  if (target.id === "backup") setTimeout(() => target.reset());
});

async function fetchPage(address) {
  const signal = AbortSignal.timeout(20_000);
  const response = await session.ask(address, { headers: { "x-background": "1" }, signal });
  // This member has been removed, or has changed their passphrase elsewhere.
  if (new URL(response.url).pathname.endsWith("/login")) await session.end();
  return new DOMParser().parseFromString(await response.text(), "text/html");
}

// Keeps the focus, the scrolling and the ticks. A ticked row stays even if newer ones push it out.
function replace(id, page) {
  const [old, fresh] = [document.getElementById(id), page.getElementById(id)];
  if (!old || !fresh || old.outerHTML === fresh.outerHTML) return;
  const focus = old.contains(document.activeElement) && document.activeElement.id;
  const atEnd = old.scrollHeight - old.scrollTop - old.clientHeight < 40;
  const [top, rowsTop] = [old.scrollTop, one("ul", old)?.scrollTop];
  for (const box of all(":checked", old)) {
    const again = page.getElementById(box.id);
    again ? (again.checked = true) : one("ul", fresh).append(box.parentElement);
  }
  old.replaceWith(fresh);
  fresh.scrollTop = atEnd ? fresh.scrollHeight : top;
  if (rowsTop) one("ul", fresh).scrollTop = rowsTop;
  if (focus) document.getElementById(focus)?.focus({ preventScroll: true });
}

async function refresh() {
  const desk = one("#desk");
  const pulse = await fetchPage("./pulse");
  ["health", "warnings"].forEach((id) => replace(id, pulse));
  const { version } = desk.dataset;
  if (!version || version === one("[data-version]", pulse).dataset.version) return;
  const page = await fetchPage(location.href);
  const parts = all("[data-live]").filter((part) => !one(":popover-open", part));
  const whole = parts.length === all("[data-live]").length;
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

one("#threads li.open")?.scrollIntoView({ block: "nearest" });
(one("#messages .source .badge") ?? one("#messages article:last-child"))?.closest("article").scrollIntoView();
restoreFocus();
