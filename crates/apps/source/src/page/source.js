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
  // A reply that reaches a hidden tab has not been seen.
  const response = document.hidden ? null : await session.ask(part.dataset.live).catch(() => null);
  if (response?.redirected) return session.end();
  if (response?.ok) shown = await response.text().catch(() => last);
  else if (response) shown = "<p class='notice bad'>This conversation has been deleted.</p>";
  if (shown !== last) {
    const replies = () => part.querySelectorAll(".theirs");
    const before = replies().length;
    const atEnd = part.getBoundingClientRect().bottom < innerHeight;
    // The server escaped every text, and the page's policy runs no inline script.
    part.innerHTML = shown;
    if (atEnd && document.activeElement.id !== "text") replies()[before]?.scrollIntoView();
  }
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

// A browser may keep a whole page for Back, with a passphrase still typed in it.
addEventListener("pagehide", () => document.getElementById("phrase")?.form.reset());
