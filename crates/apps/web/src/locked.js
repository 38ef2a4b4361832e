// A lock screen has no session that could end, so it wipes what was typed and left in it by itself.
"use strict";

(() => {
  const IDLE_MS = 60_000;
  let typedAt = Date.now();

  function wipe() {
    for (const field of document.querySelectorAll("textarea, input:not([type=hidden], [hidden])")) {
      field.value = field.defaultValue = "";
    }
  }

  addEventListener("input", () => (typedAt = Date.now()));
  // By the calendar, since timers stand still while the machine sleeps.
  setInterval(() => Math.abs(Date.now() - typedAt) < IDLE_MS || wipe(), 1000);
  addEventListener("pagehide", wipe);
})();
