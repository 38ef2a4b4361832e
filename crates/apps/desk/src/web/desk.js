// The keyboard, confirmations and refreshing. Every action is also a plain link or form.
"use strict";

const one = (selector, root = document) => root.querySelector(selector);
const all = (selector, root = document) => [...root.querySelectorAll(selector)];
const boxes = () => all("#threads li input");
const selected = () => boxes().filter((box) => box.checked);
const isField = (element) => element.matches("textarea, select, input:not([type=checkbox])");
const unsent = () => all("textarea").filter((area) => area.value !== area.defaultValue);

function currentRow() {
  return document.activeElement.closest("#threads li") ?? one("#threads li.open");
}

// Moving doesn't open, because opening tells the source that the tip was read.
function move(step) {
  const rows = all("#threads li");
  const at = rows.indexOf(currentRow());
  const row = rows[at < 0 ? 0 : at + step];
  if (row) one("a", row).focus();
}

// A key acts on the selection if there is one, then on the row in focus, then on the open thread.
function press(key) {
  const bulk = all("[data-bulk]").find((button) => button.dataset.bulk === key);
  const row = document.activeElement.closest("#threads li:not(.open)");
  if (bulk && row && !selected().length) one("input", row).checked = true;
  const target = bulk && selected().length ? bulk : all("[data-key]").find((it) => it.dataset.key === key);
  if (target) isField(target) ? target.focus() : target.click();
  return Boolean(target);
}

document.addEventListener("keydown", (event) => {
  const { key, target } = event;
  if (isField(target)) {
    if (key === "Escape") target.blur();
    if (key === "Enter" && (event.ctrlKey || event.metaKey)) target.form.requestSubmit();
    return;
  }
  if (event.ctrlKey || event.metaKey || event.altKey || one("dialog[open]")) return;
  if (key === "j" || key === "k") move(key === "j" ? 1 : -1);
  else if (key === "x") currentRow()?.querySelector("input").click();
  else if (key === "?") one("#help").showModal();
  else if (!press(key)) return;
  event.preventDefault();
});

document.addEventListener("change", ({ target }) => {
  if (target.id === "all") boxes().forEach((box) => (box.checked = target.checked));
  if (target.matches("[data-submit]")) target.form.requestSubmit();
});

document.addEventListener("input", ({ target }) => {
  if (!target.dataset.limit) return;
  const over = new TextEncoder().encode(target.value).length - Number(target.dataset.limit);
  target.setCustomValidity(over > 0 ? `This is ${over} bytes too long. Send it in two parts.` : "");
});

let sending = null;
document.addEventListener("submit", (event) => {
  const question = event.submitter?.dataset.confirm;
  if (question && !confirm(question)) event.preventDefault();
  else sending = event.target;
});

// Drafts are kept nowhere, since the browser's storage is not encrypted.
addEventListener("beforeunload", (event) => {
  if (unsent().some((area) => area.form !== sending)) event.preventDefault();
});

async function fetchPage(address) {
  const response = await fetch(address, { headers: { "x-background": "1" } });
  if (response.redirected) {
    // The session is over, so the tips must leave the screen.
    document.body.replaceChildren();
    location.replace("./login");
  }
  return new DOMParser().parseFromString(await response.text(), "text/html");
}

function replace(id, page) {
  const [old, fresh] = [document.getElementById(id), page.getElementById(id)];
  if (!old || !fresh || old.innerHTML === fresh.innerHTML) return;
  const focus = old.contains(document.activeElement) && document.activeElement.getAttribute("href");
  const atEnd = old.scrollHeight - old.scrollTop - old.clientHeight < 40;
  const [top, rowsTop] = [old.scrollTop, one("ul", old)?.scrollTop];
  old.replaceWith(fresh);
  fresh.scrollTop = atEnd ? fresh.scrollHeight : top;
  if (rowsTop) one("ul", fresh).scrollTop = rowsTop;
  all("a", fresh).find((link) => link.getAttribute("href") === focus)?.focus();
}

async function refresh() {
  const desk = one("#desk");
  const pulse = await fetchPage("./pulse");
  ["health", "warnings"].forEach((id) => replace(id, pulse));
  const stale = desk.dataset.version && desk.dataset.version !== one("[data-version]", pulse)?.dataset.version;
  if (!stale || selected().length) return;
  const page = await fetchPage(location.href);
  if (selected().length) return;
  all("[data-live]").forEach(({ id }) => replace(id, page));
  desk.dataset.version = one("#desk", page).dataset.version;
}

function showOffline() {
  one("#health").className = "bad";
  one("#health b").textContent = "The desk's program has stopped";
}

setInterval(() => refresh().catch(showOffline), 2000);
one("#threads li.open")?.scrollIntoView({ block: "nearest" });
(one("#messages .source .badge") ?? one("#messages article:last-child"))?.closest("article").scrollIntoView();
