// The list holds still while someone aims at it: with the pointer over it, or with a row ticked.
//
// Its rows then keep their places. One that has left is dimmed, and a new one joins at the foot. A row
// that does move takes no click until the eye can have followed it. All rows are of one height.

const list = (() => {
  const UNSEEN_MS = 700;
  // When each row that has lately moved takes clicks again.
  const movedUntil = new Map();
  let isPointedAt = false, lastTop = 0;

  const idOf = (row) => one("a", row).id;
  const tickOf = (row) => one("input", row);
  const isGone = (row) => row.matches(".gone");
  const isTicked = (row) => tickOf(row).checked;
  const isHeld = () => isPointedAt || rows().some(isTicked);
  const inTrueOrder = (some) => some.toSorted((a, b) => isGone(a) - isGone(b) || a.dataset.place - b.dataset.place);

  addEventListener("pointerover", ({ target }) => (isPointedAt = Boolean(target.closest("#threads"))));
  addEventListener("pointerout", ({ relatedTarget }) => relatedTarget || (isPointedAt = false));

  // What a new drawing takes over. `sent` is the form that has brought it.
  function note(sent) {
    const [form, pane] = [one("#threads"), one("#rows")];
    if (!form) return null;
    // A hidden list doesn't know how far it was scrolled.
    if (pane.offsetParent) lastTop = pane.scrollTop;
    const foot = pane.getBoundingClientRect().bottom;
    const named = sent ? new FormData(sent).getAll("thread") : [];
    return {
      form,
      top: lastTop,
      rows: rows(),
      actedOn: rows().filter((row) => named.includes(tickOf(row).value)),
      below: rows().filter((row) => row.getBoundingClientRect().top > foot),
    };
  }

  // Carries the ticks, the order and the scrolling into the list that is now on the page, and says
  // whether that is the same list. The rows of `leaving` go, unless the new drawing has them.
  function carry(old, leaving = []) {
    const form = one("#threads");
    if (!old || form?.getAttribute("action") !== old.form.getAttribute("action")) return false;
    const fresh = new Map(rows().map((row) => [idOf(row), row]));
    // The desk keeps ticks too, for a page without scripts.
    fresh.forEach((row) => (tickOf(row).checked = false));
    const stayers = old.rows.filter((row) => fresh.has(idOf(row)) || !leaving.includes(row));
    const holds = isPointedAt || stayers.some(isTicked);
    const placed = stayers.flatMap((row) => {
      const again = fresh.get(idOf(row));
      if (again && isTicked(row)) carryTick(tickOf(row), tickOf(again));
      if (again) return again;
      row.classList.add("gone");
      row.classList.toggle("open", tickOf(row).value === openThread());
      one("a", row).ariaCurrent = row.matches(".open") || null;
      return isTicked(row) || (holds && !old.below.includes(row)) ? row : [];
    });
    if (holds) one("#rows").replaceChildren(...new Set([...placed, ...fresh.values()]));
    one("#rows").scrollTop = old.top;
    one("#all").checked = one("#all", old.form).checked && rows().some(isTicked);
    showState();
    return true;
  }

  function showState() {
    const present = rows().filter((row) => !isGone(row));
    const overtakers = present.filter((row, at) => row.dataset.place - present[at - 1]?.dataset.place < 0);
    one("#reorder").hidden = overtakers.length === 0;
    one("#all").indeterminate = one("#all").checked && !present.every(isTicked);
  }

  // Runs a change of the page.
  function steadying(change) {
    const [action, focus] = [one("#threads")?.getAttribute("action"), currentRow()];
    const topOf = (row) => (row.offsetParent ? row.getBoundingClientRect().top : null);
    const before = new Map(rows().map((row) => [idOf(row), topOf(row)]));
    const inSight = focus && isInSight(focus) && idOf(focus);
    change();
    if (action !== one("#threads")?.getAttribute("action")) return;
    if (inSight && !isHeld()) document.getElementById(inSight)?.scrollIntoView({ block: "nearest" });
    const now = performance.now();
    movedUntil.forEach((until, id) => until > now || movedUntil.delete(id));
    for (const row of rows()) {
      const was = before.get(idOf(row));
      if (was !== null && !(Math.abs(was - topOf(row)) < 2)) movedUntil.set(idOf(row), now + UNSEEN_MS);
      if (movedUntil.has(idOf(row))) row.animate({ pointerEvents: ["none", "none"] }, movedUntil.get(idOf(row)) - now);
    }
  }

  function isInSight(row) {
    const [box, pane] = [row, one("#rows")].map((it) => it.getBoundingClientRect());
    return box.top >= pane.top && box.bottom <= pane.bottom + 1;
  }

  // A row that has lost the focus by leaving hands it to the list, where no shortcut finds a thread.
  function keepingFocus(change) {
    const [focus, outlined] = [document.activeElement, outlinedRow()];
    turns.notePlace();
    change();
    if (document.activeElement !== document.body || !focus.id) return;
    (document.getElementById(focus.id) ?? (outlined && one("#rows")))?.focus({ preventScroll: true });
  }

  function reorder() {
    const due = inTrueOrder(rows().filter((row) => !isGone(row) || isTicked(row)));
    if (due.length === rows().length && rows().every((row, at) => row === due[at])) return;
    const top = one("#rows").scrollTop;
    unsettling(() => keepingFocus(() => {
      one("#rows").replaceChildren(...due);
      one("#rows").scrollTop = top;
    }));
    showState();
  }

  document.addEventListener("click", ({ target }) => {
    if (target.id !== "reorder") return;
    reorder();
    one("#rows").scrollTop = 0;
    one("#rows a").focus();
  });

  // Here the box that selects a page ticks the others, and so needn't name them itself.
  document.addEventListener("change", ({ target }) => {
    if (!target.matches("#threads [type=checkbox]")) return;
    if (target.id === "all") rows().forEach((row) => (tickOf(row).checked = target.checked && (!isGone(row) || isTicked(row))));
    else if (!target.checked) one("#all").checked = false;
    showState();
  });
  document.addEventListener("formdata", ({ formData }) => formData.delete("all"), { capture: true });

  return { note, carry, steadying, keepingFocus, isGone, reorder, catchUp: () => isHeld() || reorder() };
})();
