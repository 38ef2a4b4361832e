// The keyboard. A shortcut presses one of the page's own buttons or links.

const boxes = () => all("#threads li input");
// On a narrow screen an open thread hides the list, and no key may act on what is out of sight.
const isShown = (element) => Boolean(element?.offsetParent);

// Moving doesn't open, because opening tells the source that the tip was read.
function move(step) {
  const at = rows().indexOf(currentRow());
  const fromGap = Math.max(0, Math.min(turns.gap() + Math.min(step, 0), rows().length - 1));
  rows()[at < 0 ? fromGap : at + step]?.querySelector("a").focus();
}

const WRITING_KEYS = ["r", "n"];
// Letters that are shortcuts, though not on every page or for everyone.
const SELDOM_KEYS = [..."ashmuez"];

// A key acts on the ticked threads if there are any, then on the outlined row, then on the open thread.
// Returns whether it is a shortcut here.
function press(key) {
  const bulk = all("[data-bulk]").filter((button) => button.dataset.bulk === key);
  const [row, isTicked] = [outlinedRow(), boxes().some((box) => box.checked && isShown(box))];
  const isInGap = document.activeElement.id === "rows";
  const isInReach = (it) => !it.closest("#reader") || !(row || isInGap);
  const control = all("[data-key]").find((it) => it.dataset.key === key && isInReach(it));
  if (isTicked && (bulk.length || control?.closest("#tools"))) {
    bulk.find(isShown)?.click();
  } else if (WRITING_KEYS.includes(key) && !control) {
    // A sentence follows. If it has no box to go to, it must not run on the threads at hand.
    if (!row || row.matches(".group")) return !(row || isTicked);
    one("a", row).click();
    turns.next(() => (one("input", row).value === openThread() ? press(key) : beginTyping(performance.now())));
  } else if (bulk[0]?.popoverTargetElement && row) {
    const box = one("input", row);
    box.checked = true;
    bulk[0].click();
    // The tick is for this menu alone. If it stayed, later keys would act on this row from any other.
    bulk[0].popoverTargetElement.addEventListener("beforetoggle", () => (box.checked = false), { once: true });
  } else if (bulk.length && row) {
    const form = one("#one");
    form.elements.thread.value = one("input", row).value;
    form.elements.as_of.value = one("#threads").elements.as_of.value;
    form.elements.verb.value = bulk[row.matches(`.is-${bulk[0].value}`) ? 1 : 0].value;
    form.requestSubmit();
  } else if (control && (isShown(control) || !control.matches("input"))) {
    isField(control) ? turns.focusOn(control) : control.click();
  } else {
    if (bulk.length) turns.hint("No thread is outlined. Press j or k to choose one.");
    return bulk.length > 0 || Boolean(control) || SELDOM_KEYS.includes(key);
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

// A letter that is no shortcut shows that someone is typing, and so the keys that follow it without a
// pause are none either.
const PAUSE_MS = 1000;
let typingUntil = 0;
const beginTyping = (now) => (typingUntil = now + PAUSE_MS);

function pressOnPage({ key, timeStamp }) {
  const typing = !["Escape", "Tab"].includes(key) && !/^F\d/.test(key) && timeStamp < typingUntil;
  const focus = document.activeElement;
  typingUntil = 0;
  if (typing) {
    beginTyping(timeStamp);
    turns.hint("That looks like typing, so it ran no shortcut. Pause, or press Esc.");
  } else if (key === "Escape" && isInList() && one("#reader")) focus.blur();
  else if (key === "j" || key === "k") move(key === "j" ? 1 : -1);
  else if (key === "x") isShown(currentRow()) && one("input", currentRow()).click();
  else if (key === "Enter" && focus.matches("#threads input")) focus.closest("li")?.querySelector("a").click();
  else if (key === "?") one("#help").showModal();
  else if (!press(key)) {
    if (/^\p{L}$/u.test(key)) beginTyping(timeStamp);
    return false;
  }
  return true;
}

// Some keyboards need Alt or AltGr for a sign such as # or [. That makes it no chord.
const isAltSign = ({ key, altKey, metaKey }) => altKey && !metaKey && /^[^a-z\d ]$/i.test(key);
const isChord = (event) => (event.ctrlKey || event.metaKey) && !isAltSign(event);

// Returns whether the key is spent. If not, it does what it does in any page.
function pressKey(event) {
  const [{ key }, focus, menu] = [event, document.activeElement, one(":popover-open")];
  const chord = isChord(event);
  if (key === "Escape" && !menu && one(".picture :checked")) {
    one(".picture :checked").click();
    return true;
  }
  if (isField(focus)) {
    const button = key === "Enter" && chord && focus.closest("#reply, #notes")?.querySelector("button");
    if (key === "Escape") focus.blur();
    if (button) button.click();
    return Boolean(button);
  }
  if (chord || (event.altKey && !isAltSign(event)) || one("dialog[open]")) return false;
  return menu ? pressInMenu(menu, key) : pressOnPage(event);
}

const insert = (text) => isField(document.activeElement) && document.execCommand("insertText", false, text);

const MOVES = {
  ArrowLeft: ["left", "character", "word"], ArrowRight: ["right", "character", "word"],
  ArrowUp: ["backward", "line", "paragraphboundary"], ArrowDown: ["forward", "line", "paragraphboundary"],
  Home: ["backward", "lineboundary", "documentboundary"], End: ["forward", "lineboundary", "documentboundary"],
};
const DELETIONS = { Backspace: "backward", Delete: "forward" };
const EDITS = { a: "selectAll", z: "undo" };

// The browser's own part in a key, for one that was held.
function finish(event) {
  const [{ key, shiftKey }, focus, chord] = [event, document.activeElement, isChord(event)];
  if (key === "Tab") {
    const stops = all("a[href], button:enabled, input, textarea, summary").filter(isShown);
    stops.at((stops.indexOf(focus) + (shiftKey ? -1 : 1)) % stops.length).focus();
  } else if (key === "Escape") {
    one(":popover-open")?.hidePopover();
    one("dialog[open]")?.close();
  } else if (!isField(focus)) {
    if (key === "Enter" || (key === " " && !focus.matches("a"))) focus.click();
  } else if (key === "Enter") {
    focus.matches("textarea") ? insert("\n") : focus.form.requestSubmit(one("button", focus.form));
  } else if (key in MOVES) {
    getSelection().modify(shiftKey ? "extend" : "move", MOVES[key][0], MOVES[key][chord ? 2 : 1]);
  } else if (key in DELETIONS) {
    if (chord && focus.selectionStart === focus.selectionEnd) getSelection().modify("extend", DELETIONS[key], "word");
    document.execCommand(key === "Delete" ? "forwardDelete" : "delete");
  } else if (chord) {
    document.execCommand(EDITS[key]);
  } else if (key.length === 1) {
    insert(key);
  }
}

const HELD = ["Enter", "Tab", "Escape", ...Object.keys({ ...MOVES, ...DELETIONS })];
const MODIFIERS = ["Shift", "Control", "Alt", "AltGraph", "Meta", "CapsLock", "Dead"];
document.addEventListener("keydown", (event) => {
  const { key } = event;
  if (event.isComposing || MODIFIERS.includes(key)) return;
  if (!turns.busy) return void (pressKey(event) && event.preventDefault());
  const chord = isChord(event);
  // The browser keeps its own chords, such as those that close the tab or go back.
  const isOurs = chord ? key in EDITS || (key !== "Tab" && HELD.includes(key)) : key.length === 1 || HELD.includes(key);
  if (!isOurs || (event.altKey && !isAltSign(event))) return;
  event.preventDefault();
  turns.inTurn(() => pressKey(event) || finish(event));
});

// Text also comes without a key: pasted, or composed. The box that it reached is about to go.
document.addEventListener("paste", (event) => {
  if (!turns.busy) return;
  event.preventDefault();
  const text = event.clipboardData.getData("text/plain");
  turns.inTurn(() => insert(text));
});
document.addEventListener("beforeinput", (event) => {
  if (!turns.busy || !event.cancelable || !isField(event.target)) return;
  event.preventDefault();
  if (event.data) turns.inTurn(() => insert(event.data));
});
document.addEventListener("compositionend", ({ target, data }) => {
  if (turns.busy) turns.inTurn(() => target.isConnected || insert(data));
});
document.addEventListener("input", (event) => turns.busy && event.stopPropagation());

// A text that has been typed in is this page's draft, even if it ends as it began.
document.addEventListener("input", ({ target, isTrusted }) => {
  if (!target.matches("#boxes textarea")) return;
  target.form.elements.began.value = 0;
  // A reply answers the tips that were in sight at its last key, and none that came after.
  if (isTrusted && target.id === "reply-text") target.form.elements["seen-tip"].value = one("#messages").dataset.tip;
  target.isTypedIn = isTrusted && target.value !== "";
});

function measure(box) {
  const over = new TextEncoder().encode(box.value).length - Number(box.dataset.limit);
  box.setCustomValidity(over > 0 ? `This is ${over} byte${over === 1 ? "" : "s"} too long. Send it in two parts.` : "");
}
document.addEventListener("input", ({ target }) => target.dataset.limit && measure(target));

document.addEventListener("input", ({ target }) => {
  const state = target.id === "notes-text" && one("#notes-state");
  if (!state) return;
  state.dataset.began ??= state.textContent;
  state.textContent = isEdited(target) ? "Not saved yet" : state.dataset.began;
});
