// The length meter and live states. Every screen also works without this file.
"use strict";

const REFRESH_MS = 700;
const REFUSAL_MS = 20_000;
const STOPPED_REFRESHES = 7;

function duration(ms) {
  const seconds = Math.ceil(ms / 1000);
  return seconds < 90 ? say("seconds", { count: seconds }) : say("minutes", { count: Math.round(seconds / 60) });
}

// The browser knows each language's plural forms.
const size = (bytes) => bytes.toLocaleString(document.documentElement.lang, { style: "unit", unit: "byte", unitDisplay: "long" });

function measure(field) {
  const { limit, room, overhead, packetMs, picture } = field.dataset;
  const bytes = new TextEncoder().encode(field.value).length;
  const packets = Math.ceil((bytes + Number(overhead)) / room);
  const { fits, couldFit } = (document.getElementById("room") ?? field).dataset;
  const [most, mostWithoutDrafts] = [fits, couldFit].map((all) => Math.min(limit, all - Math.ceil(picture / 2)));
  const length = document.getElementById("length");
  length.textContent = bytes > limit ? say("too-long", { size: size(bytes - limit) })
    : bytes <= most ? say("length", { bytes, most, time: duration(packets * packetMs) })
    : say(bytes <= mostWithoutDrafts ? "no-room-drafts" : most < 0 ? "no-room-picture" : "no-room", { size: size(most) });
  length.classList.toggle("over", bytes > most);
  // It turns amber above `low`, and red above `high`.
  Object.assign(document.getElementById("meter"), { max: most + 1, high: most, low: 0.9 * most, value: bytes });
  const warning = document.getElementById("long-text");
  warning.hidden = bytes <= warning.dataset.over || bytes > most;
  document.getElementById("send").disabled = bytes > most;
}

// The new replies whose ends have been on the screen, by number, and the last that was reported.
const looked = new Set();
let reported = 0;

function reportSeen() {
  const part = document.querySelector("[data-seen]");
  if (!part || document.hidden) return;
  const top = document.querySelector("header").getBoundingClientRect().bottom;
  const ends = [...part.querySelectorAll("[data-unseen]")];
  for (const end of ends) {
    const box = end.getBoundingClientRect();
    if (box.top >= top && box.top <= innerHeight) looked.add(end.dataset.unseen);
  }
  let through = 0;
  for (const { dataset } of ends.sort((a, b) => a.dataset.unseen - b.dataset.unseen)) {
    if (!looked.has(dataset.unseen)) break;
    through = Number(dataset.unseen);
  }
  if (through <= reported) return;
  reported = through;
  const request = { method: "POST", body: new URLSearchParams({ through }), keepalive: true };
  fetch(part.dataset.seen, request).catch(() => (reported = 0));
}

// A choice is a number, with prints of a name and a root key. Either print may change. A recipient may follow.
function isSameNewsroom(one, other) {
  const [[[id, name, root], to], [then, thenTo]] = [one, other].map((value) => {
    const [newsroom, recipient] = value.split("~");
    return [newsroom.split("-"), recipient];
  });
  return id === then[0] && to === thenTo && (name === then[1] || root === then[2]);
}

// In place, so that a choice stays made.
function renewChoices() {
  const list = document.getElementById("newsroom");
  let above = list?.options[0];
  for (const { value, text } of document.getElementById("choices")?.content.children ?? []) {
    const held = [...list.options].find((option) => isSameNewsroom(value, option.value));
    if (!held) above.after(new Option(text, value));
    else if (held.text !== text || held.value !== value) Object.assign(held, { text, value });
    above = held ?? above.nextElementSibling;
  }
}

// A press that has led to no new screen, though the program is at work on none, was stopped.
let awaited = null;

function mindPress({ status, headers }) {
  if (!awaited) return;
  awaited.refreshes = status === 200 ? awaited.refreshes + 1 : 0;
  if (awaited.refreshes < STOPPED_REFRESHES) return;
  awaited.refreshes = 0;
  if (headers.has("x-sequel")) return location.replace(`./${headers.get("x-sequel")}`);
  awaited.giveUp();
  awaited = null;
}

async function refresh(part, last) {
  if (session.ended) return;
  let shown = last;
  const field = document.getElementById("text");
  const address = part.dataset.live + (field ? `?ticket=${field.form.ticket.value}` : "");
  const response = document.hidden ? null : await session.ask(address).catch(() => null);
  if (response?.redirected) return session.end();
  if (response) mindPress(response);
  if (response?.status === 200) shown = await response.text().catch(() => last);
  else if (response && !response.ok) shown = `<p class="notice bad">${say("deleted")}</p>`;
  if (shown !== last) {
    const replies = () => part.querySelectorAll(".theirs");
    const before = replies().length;
    const atEnd = part.getBoundingClientRect().bottom < innerHeight;
    // The server escaped every text, and the page's policy runs no inline script.
    part.innerHTML = shown;
    renewChoices();
    if (field?.isConnected && !field.readOnly) measure(field);
    if (atEnd && document.activeElement.id !== "text") replies()[before]?.scrollIntoView();
  }
  reportSeen();
  setTimeout(refresh, REFRESH_MS, part, shown);
}

for (const field of document.querySelectorAll("[data-limit]")) {
  field.addEventListener("input", () => measure(field));
  field.form.querySelector(".meter").hidden = false;
  measure(field);
}
for (const field of document.querySelectorAll("[data-enter-submits]")) {
  field.addEventListener("keydown", (event) => {
    if (event.key !== "Enter" || event.isComposing) return;
    event.preventDefault();
    field.form.requestSubmit();
  });
}
for (const part of document.querySelectorAll("[data-live]")) setTimeout(refresh, REFRESH_MS, part, null);

// A press is answered once it is on disk. Until then the form must stay as it was when pressed.
addEventListener("click", async ({ target }) => {
  const [button, field] = [target.closest("button"), document.getElementById("text")];
  if (!field || button?.form !== field.form || button.dataset.lock) return;
  if (!button.formNoValidate && !field.form.checkValidity()) return;
  const [sign, choice, send] = ["saving", "newsroom", "send"].map((id) => document.getElementById(id));
  // Nothing else can be done to a message that is being sent, but its screen can be left or locked.
  const others = [...field.form.elements].filter((it) => button === send && it !== send && it.matches("button:not(header *)"));
  function hold(isHeld) {
    others.forEach((other) => (other.inert = isHeld));
    [field.readOnly, sign.hidden] = [isHeld, !isHeld];
    if (choice) choice.inert = isHeld;
  }
  hold(true);
  awaited = null;
  await session.save();
  // Any other press ends on a new screen, but a form that is too large to read stays where it is.
  if (!session.reachable) hold(false);
  else if (send.disabled) {
    sign.hidden = true;
    setTimeout(hold, REFUSAL_MS, false);
  } else awaited = { refreshes: 0, giveUp: () => hold(false) };
});
addEventListener("scroll", reportSeen, { passive: true });
// By the second frame the screen has opened at its `autofocus`.
requestAnimationFrame(() => requestAnimationFrame(reportSeen));
