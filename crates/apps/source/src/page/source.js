// The length meter and live states. Every screen also works without this file.
"use strict";

const REFRESH_MS = 700;

function duration(ms) {
  const seconds = Math.ceil(ms / 1000);
  return seconds < 90 ? `${seconds} s` : `${Math.round(seconds / 60)} min`;
}

function measure(field) {
  const { limit, room, overhead, packetMs } = field.dataset;
  const bytes = new TextEncoder().encode(field.value).length;
  const packets = Math.ceil((bytes + Number(overhead)) / room);
  const over = bytes - limit;
  const length = document.getElementById("length");
  length.textContent = over > 0
    ? `Too long by ${over.toLocaleString()} bytes. Send it in parts.`
    : `${bytes.toLocaleString()} of ${Number(limit).toLocaleString()} bytes · ` +
      `about ${duration(packets * packetMs)} to send`;
  length.classList.toggle("over", over > 0);
  document.getElementById("meter").value = bytes;
  document.getElementById("send").disabled = over > 0;
}

async function refresh(part, last) {
  let shown = last;
  try {
    const response = await fetch(part.dataset.live);
    // The vault has locked, so nothing may stay on the screen.
    if (response.redirected) return location.replace("./");
    shown = await response.text();
    // The server escaped every text, and the page's policy runs no inline script.
    if (shown !== last) part.innerHTML = shown;
  } catch {
    shown = null;
    part.textContent = "Lanternwire has stopped. Start it again, then reload this page.";
  }
  setTimeout(refresh, REFRESH_MS, part, shown);
}

for (const field of document.querySelectorAll("[data-limit]")) {
  field.addEventListener("input", () => measure(field));
  // A second press would send a second tip.
  field.form.addEventListener("submit", () => (document.getElementById("send").disabled = true));
  measure(field);
}
for (const field of document.querySelectorAll("[data-enter-submits]")) {
  field.addEventListener("keydown", (event) => {
    if (event.key !== "Enter") return;
    event.preventDefault();
    field.form.requestSubmit();
  });
}
for (const form of document.querySelectorAll("[data-confirm]")) {
  form.addEventListener("submit", (event) => confirm(form.dataset.confirm) || event.preventDefault());
}
for (const part of document.querySelectorAll("[data-live]")) refresh(part, null);
